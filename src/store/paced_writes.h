// Large writes that leave room for the ledger's. Left to the kernel, all that a host's nodes have
// written enters the disk's queue at once, and a small sync then waits seconds behind it.
#pragma once

#include "store/disk.h"

namespace harrow::store {

// Writes that part of a file from the page cache to the disk, in turns with the host's other nodes.
// It is durable only after a sync. Throws Unavailable.
void write_back_in_turns(const Disk& disk, const File& file, Bytes offset, Bytes size);

// Whether those turns have lately shown a disk so fast that even a full queue drains in time.
bool is_quick(const Disk& disk);

}  // namespace harrow::store
