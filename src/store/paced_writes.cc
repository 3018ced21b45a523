#include "store/paced_writes.h"

#include <fcntl.h>

#include <system_error>

#include "base/error.h"
#include "store/tunables.h"

namespace harrow::store {

void write_back_in_turns(const Disk& disk, const File& file, Bytes offset, Bytes size) {
  DiskQueue& queue = disk.queue("writes");
  for (const Bytes end = offset + size; offset < end;) {
    const Bytes piece = std::min(end - offset, queue.window(kWritingPace) / 4);
    DiskQueue::Turn turn(queue, kWritingPace, piece);
    // An error is reported only once, so a sync would not see it again.
    if (::sync_file_range(file.descriptor(), offset, piece, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0 &&
        errno != ENOSYS) {
      const std::string cause = std::generic_category().message(errno);
      throw Unavailable("cannot sync {}: {}", file.path().string(), cause);
    }
    turn.finish();
    offset += piece;
  }
}

bool is_quick(const Disk& disk) {
  return disk.queue("writes").window(kWritingPace) >= kQuickDiskRate * kWritingPace.target.count();
}

}  // namespace harrow::store
