// Large writes and reads that leave room for the ledger. Left to the kernel, all that a host's
// nodes have written or will soon read enters the disk's queue at once, and a small sync then waits
// seconds behind it.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "store/disk.h"
#include "store/disk_queue.h"

namespace harrow::store {

// From now on, unless the disk is quick, whatever this process writes to it goes there at once, in
// turns with the host's other nodes. So the kernel never has much to write back. What it reads of a
// large file, if that is not cached, comes a MiB at a time in the same turns.
void pace_all_files(const Disk& disk);

// Exempts short-lived files from that while it lives. They are removed long before the kernel would
// write them back, so they cost the disk nothing, and their writer does not wait for it.
class CachedFiles {
 public:
  // The files already have their sizes. Null if the host's nodes have too much of such files.
  static std::unique_ptr<CachedFiles> admit(const Disk& disk, std::span<const File> files);
  ~CachedFiles();

  static bool holds(const File& file);

 private:
  CachedFiles(const Disk& disk, std::span<const File> files, Bytes size, std::stop_token stop);

  const DiskQueue::Turn share_;
  std::vector<Path> paths_;
};

// Writes what is left of a file from the page cache to the disk, in the same turns. It is durable
// only after a sync. Throws Unavailable.
void write_back_in_turns(const Disk& disk, const File& file);

// Whether those turns have lately shown a disk so fast that even a full queue drains in time.
bool is_quick(const Disk& disk);

}  // namespace harrow::store
