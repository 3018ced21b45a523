// Tells the allocator, through the ledger, when this node's disk fills and when it has room again.
// And tells acceptance when it has more room than when the node started.
#pragma once

#include "ledger/nodes/full_disks.h"
#include "schedule/node_parts.h"

namespace harrow {

// With less, a node's disk counts as full.
Bytes least_free_disk(Bytes memory_cap, Bytes disk_size);

DiskRoom measure_room(const Path& store, Bytes budget);

// For one thread.
class DiskWatch {
 public:
  DiskWatch(const NodeParts& parts, Bytes budget)
      : parts_(parts), budget_(budget), mark_(parts.ledger) {}

  // Throws Unavailable.
  void look();

 private:
  void report_more_room(const LiveNode& self);

  const NodeParts& parts_;
  const Bytes budget_;
  FullDiskMark mark_;
  LiveNode listed_;       // With the room that the ledger has.
  Bytes least_free_ = 0;  // Of the file system, since the room was last measured.
};

}  // namespace harrow
