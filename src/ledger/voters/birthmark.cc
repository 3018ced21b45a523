#include "ledger/voters/birthmark.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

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
};

// None if there is no such file.
std::optional<Status> status_of(const Path& file) {
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_MTIME | STATX_BLOCKS, &status) != 0) {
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
                nanoseconds(status.stx_mtime), status.stx_blocks * kBlock >= kReserve};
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

// Only a tool that keeps times makes a file that was last written before it was born. A folder that
// has been adopted still has such files, but they are older than its mark.
bool has_file_put_back_since(const Path& folder, BirthTime since) {
  namespace fs = std::filesystem;
  if (since == kUnknown || !fs::exists(folder)) return false;
  return std::ranges::any_of(fs::recursive_directory_iterator(folder), [&](const auto& entry) {
    const auto status = entry.is_regular_file() ? status_of(entry.path()) : std::nullopt;
    return status && status->birth > since && status->written < status->birth;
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
