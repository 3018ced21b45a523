#include "store/paced_writes.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <system_error>

#include "base/cores.h"
#include "base/error.h"
#include "base/hang_detection/watched_thread.h"
#include "store/tunables.h"

namespace harrow::store {
namespace {

// Of the disk whose writes are all paced. A queue lasts as long as its process.
std::atomic<dev_t> paced_device;
std::atomic<DiskQueue*> paced_queue;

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

}  // namespace

void pace_all_writes(const Disk& disk) {
  struct stat folder {};
  if (::stat(disk.folder().c_str(), &folder) != 0) return;
  paced_device = folder.st_dev;
  paced_queue = &disk.queue("writes");
  set_write_behind([](const File& file, Bytes offset, Bytes size) {
    struct stat status {};
    if (!is_quick(*paced_queue) && ::fstat(file.descriptor(), &status) == 0 &&
        status.st_dev == paced_device) {
      take_turn(*paced_queue, file, offset, size, Pages::kDirty);
    }
  });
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
