#include "store/paced_files.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <mutex>
#include <set>
#include <system_error>

#include "base/cores.h"
#include "base/error.h"
#include "base/hang_detection/watched_thread.h"
#include "base/read_ahead.h"
#include "store/tunables.h"

namespace harrow::store {
namespace {

// Of the disk whose writes are all paced. A queue lasts as long as its process.
std::atomic<dev_t> paced_device;
std::atomic<DiskQueue*> paced_queue;

std::mutex cached_mutex;
std::set<Path> cached_paths;

long sleeps_so_far() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

bool is_quick(const DiskQueue& queue) {
  return queue.window(kWritingPace) >= kQuickDiskRate * kWritingPace.target.count();
}

enum class Pages { kDirty, kPerhapsClean };

void take_turn(DiskQueue& queue, const File& file, Bytes offset, Bytes size, Pages pages) {
  DiskQueue::Turn turn(queue, kWritingPace, size);
  const Seconds queued = core_times().queued;
  const long sleeps = sleeps_so_far();
  // An error is reported only once, so a sync would not see it again.
  if (::sync_file_range(file.descriptor(), offset, size, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0 &&
      errno != ENOSYS) {
    const std::string cause = std::generic_category().message(errno);
    throw Unavailable("cannot sync {}: {}", file.path().string(), cause);
  }
  // Neither a range that was clean nor a wait for a core tells the disk's rate.
  if (pages == Pages::kPerhapsClean && sleeps_so_far() == sleeps) return;
  turn.finish(core_times().queued - queued);
  // The thread has waited for the others' bytes too, which is no fault of its disk.
  hang_detection::count_file_bytes(turn.under_way());
}

// The size of a file on the paced disk, while that is not quick.
std::optional<Bytes> paced_size(const File& file) {
  struct stat status {};
  if (is_quick(*paced_queue) || CachedFiles::holds(file)) return std::nullopt;
  if (::fstat(file.descriptor(), &status) != 0) return std::nullopt;
  return status.st_dev == paced_device ? std::optional<Bytes>(status.st_size) : std::nullopt;
}

// Brings a range into the page cache. Errors are left to the read that follows. Its time does not
// move the window, since a disk may read far faster than it writes.
void fetch_in_turn(const File& file, Bytes offset, Bytes size) {
  const Bytes file_size = paced_size(file).value_or(0);
  if (file_size <= std::max(offset, size)) return;
  size = std::min(size, file_size - offset);
  const auto read_last_byte = [&](int flags) {
    std::byte last{};
    const iovec into{&last, 1};
    return ::preadv2(file.descriptor(), &into, 1, offset + size - 1, flags);
  };
  if (read_last_byte(RWF_NOWAIT) >= 0 || errno != EAGAIN) return;
  ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);  // Ends the kernel's readahead.
  const DiskQueue::Turn turn(*paced_queue, kWritingPace, size);
  ::posix_fadvise(file.descriptor(), offset, size, POSIX_FADV_WILLNEED);
  // The last page was asked for before the others, so the one before it is the last to arrive.
  size -= std::min(size - 1, 64 * KiB);
  read_last_byte(0);
  hang_detection::count_file_bytes(turn.under_way());
}

}  // namespace

void pace_all_files(const Disk& disk) {
  struct stat folder {};
  if (::stat(disk.folder().c_str(), &folder) != 0) return;
  paced_device = folder.st_dev;
  paced_queue = &disk.queue("writes");
  set_write_behind([](const File& file, Bytes offset, Bytes size) {
    if (paced_size(file)) take_turn(*paced_queue, file, offset, size, Pages::kDirty);
  });
  set_read_ahead(fetch_in_turn);
}

std::unique_ptr<CachedFiles> CachedFiles::admit(const Disk& disk, std::span<const File> files) try {
  Bytes size = 0;
  for (const File& file : files) size += file.size();
  if (size > kCachedFiles.least_window / 2) return nullptr;
  std::stop_source no_waiting;
  no_waiting.request_stop();
  return std::unique_ptr<CachedFiles>(new CachedFiles(disk, files, size, no_waiting.get_token()));
} catch (const Unavailable&) {
  return nullptr;
}

CachedFiles::CachedFiles(const Disk& disk, std::span<const File> files, Bytes size,
                         std::stop_token stop)
    : share_(disk.queue("cached"), kCachedFiles, size, stop) {
  const std::lock_guard lock(cached_mutex);
  for (const File& file : files) cached_paths.insert(paths_.emplace_back(file.path()));
}

CachedFiles::~CachedFiles() {
  const std::lock_guard lock(cached_mutex);
  for (const Path& path : paths_) cached_paths.erase(path);
}

bool CachedFiles::holds(const File& file) {
  const std::lock_guard lock(cached_mutex);
  return cached_paths.contains(file.path());
}

void write_back_in_turns(const Disk& disk, const File& file) {
  DiskQueue& queue = disk.queue("writes");
  for (Bytes offset = 0, end = file.size(); offset < end;) {
    const Bytes piece = std::min(end - offset, queue.window(kWritingPace) / 4);
    take_turn(queue, file, offset, piece, Pages::kPerhapsClean);
    offset += piece;
  }
}

bool is_quick(const Disk& disk) {
  return is_quick(disk.queue("writes"));
}

}  // namespace harrow::store
