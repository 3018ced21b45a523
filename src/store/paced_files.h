// Large writes and reads that leave room for the ledger. Left to the kernel, all that a host's
// nodes have written or will soon read enters the disk's queue at once, and a small sync then waits
// seconds behind it.
#pragma once

#include "store/disk.h"

namespace harrow::store {

// From now on, unless the disk is quick, whatever this process writes to it goes there at once, in
// turns with the host's other nodes. So the kernel never has much to write back. What it reads of a
// large file, if that is not cached, comes a MiB at a time in the same turns.
void pace_all_files(const Disk& disk);

// Writes what is left of a file from the page cache to the disk, in the same turns. It is durable
// only after a sync. Throws Unavailable.
void write_back_in_turns(const Disk& disk, const File& file);

// Whether those turns have lately shown a disk so fast that even a full queue drains in time.
bool is_quick(const Disk& disk);

}  // namespace harrow::store
