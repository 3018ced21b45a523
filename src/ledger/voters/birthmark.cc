#include "ledger/voters/birthmark.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/codec.h"

namespace harrow {
namespace {

// In nanoseconds since 1970.
using BirthTime = std::uint64_t;
constexpr BirthTime kUnknown = 0;

// Room on the disk beyond the file's end. Writing over the file frees it, and `chown` does not.
constexpr Bytes kReserve = 32 * KiB;

// Not every file system can keep a reserve, so this file has the birth time of a mark that has one.
// The mark itself cannot say so, since format 9 must read it if an upgrade is taken back.
Path note_of_reserve(const Path& mark) {
  return mark.string() + ".reserve";
}

struct Status {
  BirthTime birth = kUnknown;
  std::uint64_t written = 0;  // On the same scale.
  bool has_reserve = false;
  std::uint64_t changed = 0;  // In any way. No tool can set this time.
};

// None if there is no such file.
std::optional<Status> status_of(const Path& file) {
  struct statx status {};
  constexpr unsigned kWanted = STATX_BTIME | STATX_MTIME | STATX_CTIME | STATX_BLOCKS;
  if (::statx(AT_FDCWD, file.c_str(), 0, kWanted, &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
    if (errno == ENOSYS || errno == EPERM) return Status{};  // A container may forbid the call.
    throw Unavailable("cannot examine {}: {}", file.string(),
                      std::generic_category().message(errno));
  }
  const auto nanoseconds = [](const statx_timestamp& time) {
    return time.tv_sec * BirthTime{1'000'000'000} + time.tv_nsec;
  };
  constexpr Bytes kBlock = 512;
  return Status{(status.stx_mask & STATX_BTIME) != 0 ? nanoseconds(status.stx_btime) : kUnknown,
                nanoseconds(status.stx_mtime), status.stx_blocks * kBlock >= kReserve,
                nanoseconds(status.stx_ctime)};
}

bool is_not_as_written(const Path& file, const Status& actual) try {
  const auto recorded = decode<BirthTime>(read_file(file));
  if (recorded == kUnknown || actual.birth == kUnknown) return false;
  const Path note = note_of_reserve(file);
  return recorded != actual.birth ||
         (!actual.has_reserve && status_of(note) && read_file(note) == encode(recorded));
} catch (const Corrupt& error) {
  spdlog::debug("this folder's birthmark is damaged: {}", error.what());
  return false;
}

// etcd reserves 64 MB for a file of its log, and writes only records. The rest reads as zeros, and
// a tool that copies the file writes those out. False if the file system does not tell.
bool ends_in_written_zeros(const Path& path) {
  const File file = File::open(path);
  std::array<std::byte, 4 * KiB> end{};
  if (file.size() < end.size()) return false;
  file.read(file.size() - end.size(), end);
  if (end != decltype(end){}) return false;
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> room{};
  auto* map = reinterpret_cast<fiemap*>(room.data());
  map->fm_start = file.size() - 1;
  map->fm_length = map->fm_extent_count = 1;
  map->fm_flags = FIEMAP_FLAG_SYNC;
  constexpr unsigned kNotPlainData = FIEMAP_EXTENT_UNWRITTEN | FIEMAP_EXTENT_UNKNOWN;
  return ::ioctl(file.descriptor(), FS_IOC_FIEMAP, map) == 0 && map->fm_mapped_extents == 1 &&
         (map->fm_extents[0].fe_flags & kNotPlainData) == 0;
}

// Only a tool that keeps times makes a file that was last written before it was born. A folder that
// has been adopted may still have either trace, but in files that are older than its mark.
bool has_file_put_back_since(const Path& folder, BirthTime since) {
  namespace fs = std::filesystem;
  if (since == kUnknown || !fs::exists(folder)) return false;
  return std::ranges::any_of(fs::recursive_directory_iterator(folder), [&](const auto& entry) {
    const auto status = entry.is_regular_file() ? status_of(entry.path()) : std::nullopt;
    if (!status || status->changed <= since) return false;
    return (status->birth > since && status->written < status->birth) ||
           (entry.path().extension() == ".wal" && ends_in_written_zeros(entry.path()));
  });
}

// A disk that fails to answer may hold a copy. Its mark then stays, for the next start to read.
bool was_copied(const Path& file, const Path& log) try {
  const std::optional<Status> actual = status_of(file);
  return actual &&
         (is_not_as_written(file, *actual) || has_file_put_back_since(log, actual->birth));
} catch (const std::exception& error) {
  spdlog::warn("this folder cannot be told from a copy: {}", error.what());
  return true;
}

void remove_if_possible(const Path& file) {
  std::error_code ignored;
  std::filesystem::remove(file, ignored);
}

}  // namespace

Birthmark::Birthmark(const Path& folder, const Path& log)
    : file_(folder / kBirthmarkFile), is_copy_(was_copied(file_, log)) {
  if (is_copy_) spdlog::warn("{} is a copy, so what it holds may be out of date", folder.string());
  renew();
}

void Birthmark::renew() {
  if (!is_copy_) write();
}

void Birthmark::adopt() {
  if (!is_copy_) return;
  remove_if_possible(file_);  // A full disk may take no new one.
  write();
  is_copy_ = false;
}

void Birthmark::write() try {
  const Path draft = file_.string() + ".new";
  remove_if_possible(draft);
  File file = File::create(draft);
  ::fallocate(file.descriptor(), FALLOC_FL_KEEP_SIZE, 0, kReserve);
  const std::string content = encode(status_of(draft).value_or(Status{}).birth);
  file.write(0, bytes_of(content));
  publish(file, file_);
  // Its file system may not keep either through a write or a renaming.
  const Status kept = status_of(file_).value_or(Status{});
  if (is_not_as_written(file_, kept)) return remove_if_possible(file_);
  if (kept.has_reserve) write_file_durably(note_of_reserve(file_), content);
} catch (const Error& error) {
  spdlog::debug("the folder's birthmark is not renewed: {}", error.what());
}

}  // namespace harrow
