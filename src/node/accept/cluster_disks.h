// Whether a job's checkpoints fit the cluster's disks. It goes by what the typical node had free
// when it started. A gang looks again before each checkpoint, and skips one that does not fit.
#pragma once

#include <vector>

#include "ledger/nodes/membership.h"
#include "plan/plan.h"

namespace harrow {

class ClusterDisks {
 public:
  // There is at least one node.
  explicit ClusterDisks(const std::vector<NodeProfile>& nodes);
  // Each node has a disk of its own, with this much free.
  explicit ClusterDisks(Bytes room);

  // What each member of such a gang may fill.
  Bytes room_of_member(Rank gang_size) const;

  // Of that, what the snapshots of a backward sweep may.
  Bytes room_for_snapshots(Rank gang_size) const;

  // Changes the plan so that its snapshots and checkpoints fit: see plan/checkpoint_places.h. It
  // gets more nodes only if its gang size is not `fixed`. If they cannot be made to, its prediction
  // gets a warning.
  void fit(Plan& plan, const ClusterProfile& profile, bool fixed) const;

 private:
  struct SharedDisk {
    DiskRoom room;
    Rank sharers = 1;  // Of its file system.
  };

  std::vector<SharedDisk> disks_;
};

}  // namespace harrow
