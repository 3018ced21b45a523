#include "network/zip_directory.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "network/tunables.h"

namespace harrow {
namespace {

// Sizes and offsets of the zip format's records.
constexpr Bytes kEndRecord = 22, kEndEntries = 10, kEndSize = 12, kEndOffset = 16;
constexpr Bytes kLocator = 20, kLocatorTarget = 8;
constexpr Bytes kEndRecord64 = 56, kEndEntries64 = 32, kEndSize64 = 40, kEndOffset64 = 48;
constexpr Bytes kShortestEntry = 46, kNameSize = 28, kExtraSize = 30, kCommentSize = 32;
constexpr Bytes kLongestComment = 64 * KiB;
constexpr std::uint32_t kLocatorMark = 0x07064b50, kEntryMark = 0x02014b50;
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
  Bytes offset = 0;  // From the start of its archive, which need not be that of the file.
  Bytes end = 0;     // Where numpy takes it to end, in the file.
};

// A zip64 record, if there is one, overrules the end record at `end`.
Directory directory_named_at(const File& archive, Bytes end) {
  if (end >= kLocator && read_number<std::uint32_t>(archive, end - kLocator) == kLocatorMark) {
    const auto record = read_number<Bytes>(archive, end - kLocator + kLocatorTarget);
    if (record > end || record + kEndRecord64 > archive.size()) return {};
    return {read_number<std::uint64_t>(archive, record + kEndEntries64),
            read_number<Bytes>(archive, record + kEndSize64),
            read_number<Bytes>(archive, record + kEndOffset64), end - kLocator - kEndRecord64};
  }
  const Directory directory{read_number<std::uint16_t>(archive, end + kEndEntries),
                            read_number<std::uint32_t>(archive, end + kEndSize),
                            read_number<std::uint32_t>(archive, end + kEndOffset), end};
  // A tensor's values may look like the mark by chance. libzip passes over those too.
  return directory.size <= end ? directory : Directory{};
}

// libzip tries each end record in the tail, not just the last.
std::vector<Directory> directories_of(const File& archive) {
  std::string tail(std::min(archive.size(), kLongestComment + kEndRecord + kLocator), '\0');
  const Bytes start = archive.size() - tail.size();
  archive.read(start, std::as_writable_bytes(std::span(tail)));
  std::vector<Directory> directories;
  for (std::size_t at = tail.find(kEndMark); at != tail.npos && at + kEndRecord <= tail.size();
       at = tail.find(kEndMark, at + 1)) {
    directories.push_back(directory_named_at(archive, start + at));
  }
  return directories;
}

}  // namespace

void spend_on_directories(const File& archive, MemoryBudget& budget) {
  for (const Directory& directory : directories_of(archive)) {
    const Bytes size = std::min(directory.size, archive.size());
    budget.spend(std::max(directory.entries, divide_up(size, kShortestEntry)),
                 kShortestEntry * kBytesPerDirectoryByte, "the .npz file's list of arrays");
  }
}

void require_one_archive(const File& archive) {
  std::vector<Directory> directories = directories_of(archive);
  if (directories.empty()) return;
  const Directory last = directories.back();
  directories.pop_back();
  const auto is_real = [&](const Directory& directory) {
    return directory.size >= kShortestEntry && directory.offset <= archive.size() - kEndRecord &&
           read_number<std::uint32_t>(archive, directory.offset) == kEntryMark;
  };
  if (last.size == 0 || last.offset + last.size != last.end ||
      std::ranges::any_of(directories, is_real)) {
    throw Refused(
        "the network file holds something besides one .npz archive, such as an earlier one; save "
        "the network to a new file");
  }
}

void require_plain_names(const File& archive,
                         const std::function<std::string_view(std::uint64_t)>& name_of) {
  const std::vector<Directory> directories = directories_of(archive);
  if (directories.empty()) return;
  const Directory& directory = directories.back();
  Bytes at = directory.offset;
  for (std::uint64_t entry = 0; at + kShortestEntry <= directory.end; ++entry) {
    const auto size_at = [&](Bytes field) {
      return read_number<std::uint16_t>(archive, at + field);
    };
    std::string name(std::min<Bytes>(size_at(kNameSize), directory.end - at - kShortestEntry),
                     '\0');
    archive.read(at + kShortestEntry, std::as_writable_bytes(std::span(name)));
    if (name != name_of(entry)) {
      throw Refused("entry {} of the .npz file has two names; save the network with numpy", entry);
    }
    at += kShortestEntry + name.size() + size_at(kExtraSize) + size_at(kCommentSize);
  }
}

}  // namespace harrow
