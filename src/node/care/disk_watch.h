// Tells the allocator, through the ledger, when this node's disk fills and when it has room again.
#pragma once

#include "ledger/full_disks.h"
#include "schedule/node_parts.h"

namespace harrow {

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
