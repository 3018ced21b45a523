#include "network/zip_directory.h"

#include <algorithm>

#include "network/tunables.h"

namespace harrow {
namespace {

// Sizes and offsets of the zip format's records.
constexpr Bytes kEndRecord = 22, kEndEntries = 10, kEndSize = 12;
constexpr Bytes kLocator = 20, kLocatorTarget = 8;
constexpr Bytes kEndRecord64 = 56, kEndEntries64 = 32, kEndSize64 = 40;
constexpr Bytes kShortestEntry = 46;
constexpr Bytes kLongestComment = 64 * KiB;
constexpr std::uint32_t kLocatorMark = 0x07064b50;
constexpr std::string_view kEndMark = "PK\x05\x06";

template <typename T>
T read_number(const File& file, Bytes offset) {
  T number = 0;
  file.read(offset, std::as_writable_bytes(std::span(&number, 1)));
  return number;
}

struct Directory {
  std::uint64_t entries = 0;
  Bytes size = 0;
};

// A zip64 record, if there is one, overrules the end record at `end`.
Directory directory_named_at(const File& archive, Bytes end) {
  if (end >= kLocator && read_number<std::uint32_t>(archive, end - kLocator) == kLocatorMark) {
    const auto record = read_number<Bytes>(archive, end - kLocator + kLocatorTarget);
    if (record > end || record + kEndRecord64 > archive.size()) return {};
    return {read_number<std::uint64_t>(archive, record + kEndEntries64),
            read_number<Bytes>(archive, record + kEndSize64)};
  }
  const Directory directory{read_number<std::uint16_t>(archive, end + kEndEntries),
                            read_number<std::uint32_t>(archive, end + kEndSize)};
  // A tensor's values may look like the mark by chance. libzip passes over those too.
  return directory.size <= end ? directory : Directory{};
}

}  // namespace

// libzip tries each end record in the tail, not just the last.
void spend_on_directories(const File& archive, MemoryBudget& budget) {
  std::string tail(std::min(archive.size(), kLongestComment + kEndRecord + kLocator), '\0');
  const Bytes start = archive.size() - tail.size();
  archive.read(start, std::as_writable_bytes(std::span(tail)));
  for (std::size_t at = tail.find(kEndMark); at != tail.npos && at + kEndRecord <= tail.size();
       at = tail.find(kEndMark, at + 1)) {
    const auto [entries, size] = directory_named_at(archive, start + at);
    budget.spend(std::max(entries, divide_up(std::min(size, archive.size()), kShortestEntry)),
                 kShortestEntry * kBytesPerDirectoryByte, "the .npz file's list of arrays");
  }
}

}  // namespace harrow
