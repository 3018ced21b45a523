#include "library/memory_entries.h"

#include <bit>
#include <cstring>

#include "base/error.h"

namespace harrow::library {

MemoryEntries::MemoryEntries(std::string_view headers, const std::uint64_t* places) {
  const auto next_line = [&] {
    const std::string_view line = headers.substr(0, headers.find('\n'));
    headers.remove_prefix(std::min(line.size() + 1, headers.size()));
    return line;
  };
  for (; !headers.empty(); places += 2) {
    const std::string_view name = next_line();
    entries_[name] = {next_line(), {std::bit_cast<const std::byte*>(places[0]), places[1]}};
  }
}

void MemoryEntries::read_entry(const std::string& name, std::string_view subject,
                               const Read& read) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) throw Refused("{} is missing", subject);
  const std::string_view header = found->second.header;
  std::string front("\x93NUMPY\x01\x00", 8);
  front += static_cast<char>(header.size());
  front += static_cast<char>(header.size() >> 8);
  front += header;

  std::span<const std::byte> first = bytes_of(front), second = found->second.values;
  const ByteSource source = [&](std::span<std::byte> into) {
    std::span<const std::byte>& from = first.empty() ? second : first;
    HARROW_CHECK(into.size() <= from.size());
    std::memcpy(into.data(), from.data(), into.size());
    from = from.subspan(into.size());
  };
  with_subject(subject, [&] { read(source); });
}

}  // namespace harrow::library
