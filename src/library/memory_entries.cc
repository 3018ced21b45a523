#include "library/memory_entries.h"

#include <bit>
#include <cmath>
#include <cstring>

#include "base/error.h"
#include "execute/spare_threads.h"
#include "tensor/simd/simd.h"

namespace harrow::library {

namespace {

// A smaller array is copied, which costs less than its entry in the leaf file's index.
constexpr Bytes kLeastLentBytes = 8 * KiB;
constexpr std::uint64_t kNumbersPerTask = 1 << 16;

// Without what only its values can tell.
std::optional<LentArray> as_lent(std::string_view header, std::uint64_t address, Bytes size) {
  static_assert(std::endian::native == std::endian::little);
  const std::uint32_t parts = header.starts_with("{'descr': '<f8'")    ? 1
                              : header.starts_with("{'descr': '<c16'") ? 2
                                                                       : 0;
  if (parts == 0 || size < kLeastLentBytes || address % alignof(double) != 0) return std::nullopt;
  return LentArray{address, size / sizeof(double) / parts, parts};
}

// Reads them through, and notes what they hold.
void survey(const std::vector<LentArray*>& arrays) {
  std::vector<std::pair<LentArray*, std::span<const double>>> tasks;
  Bytes total = 0;
  for (LentArray* array : arrays) {
    for (std::span rest(array->numbers(), array->elements * array->parts); !rest.empty();) {
      const auto some = rest.first(std::min(rest.size(), kNumbersPerTask));
      tasks.emplace_back(array, some);
      total += some.size_bytes();
      rest = rest.subspan(some.size());
    }
  }
  std::mutex mutex;
  SpareThreads::for_moving(total).for_each(tasks.size(), [&](std::uint64_t task) {
    const auto [array, numbers] = tasks[task];
    const double squares = simd(ElementType::kFloat64).measure(std::as_bytes(numbers)).squares;
    std::uint64_t even = std::bit_cast<std::uint64_t>(numbers.back()), odd = 0;
    for (std::size_t i = 0; i + 1 < numbers.size(); i += 2) {
      even |= std::bit_cast<std::uint64_t>(numbers[i]);
      odd |= std::bit_cast<std::uint64_t>(numbers[i + 1]);
    }
    const std::lock_guard lock(mutex);
    array->squares += squares;
    array->has_sign_bit |= (even | odd) >> 63 != 0;
    array->has_imaginary_part |= array->parts == 2 && odd << 1 != 0;
  });
}

}  // namespace

MemoryEntries::MemoryEntries(std::string_view headers, const std::uint64_t* places) {
  const auto next_line = [&] {
    const std::string_view line = headers.substr(0, headers.find('\n'));
    headers.remove_prefix(std::min(line.size() + 1, headers.size()));
    return line;
  };
  std::vector<LentArray*> lent;
  for (; !headers.empty(); places += 2) {
    Entry& entry = entries_[next_line()];
    entry = {next_line(), {std::bit_cast<const std::byte*>(places[0]), places[1]}};
    entry.lent = as_lent(entry.header, places[0], places[1]);
    if (entry.lent) lent.push_back(&*entry.lent);
  }
  survey(lent);
}

// Copying an array finds the NaN in it, if that is why its squares are not finite.
std::optional<LentArray> MemoryEntries::lend(const std::string& name) const {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return std::nullopt;
  const std::optional<LentArray>& lent = found->second.lent;
  return lent && std::isfinite(lent->squares) ? lent : std::nullopt;
}

Network MemoryEntries::parse(const std::string& json, const MemoryBudget& budget) const {
  constexpr Bytes kLongestRemembered = 256 * KiB;
  if (json.empty() || json.size() > kLongestRemembered) return parse_network(json, budget);
  static thread_local std::pair<std::string, Network> last;
  if (last.first != json) last = {json, parse_network(json, budget)};
  return last.second;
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
