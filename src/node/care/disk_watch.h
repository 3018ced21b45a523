// Tells the allocator, through the ledger, when this node's disk fills and when it has room again.
#pragma once

#include "ledger/nodes/full_disks.h"
#include "schedule/node_parts.h"

namespace harrow {

// With less, a node's disk counts as full.
Bytes least_free_disk(Bytes memory_cap, Bytes disk_size);

// For one thread.
class DiskWatch {
 public:
  explicit DiskWatch(const NodeParts& parts) : parts_(parts), mark_(parts.ledger) {}

  // Throws Unavailable.
  void look();

 private:
  const NodeParts& parts_;
  FullDiskMark mark_;
};

}  // namespace harrow
