// Whether a job's checkpoints fit the cluster's disks. It goes by what the typical node had free
// when it started. A gang looks again before each checkpoint, and skips one that does not fit.
#pragma once

#include <limits>
#include <vector>

#include "ledger/nodes/membership.h"
#include "plan/checkpoint_places.h"
#include "plan/plan.h"

namespace harrow {

class ClusterDisks {
 public:
  // There is at least one node.
  explicit ClusterDisks(const std::vector<NodeProfile>& nodes);
  // Each node has a disk of its own, with this much free.
  explicit ClusterDisks(Bytes room);

  // What each node may fill, if it is one of at most so many that do.
  std::vector<Bytes> rooms(Rank filling = std::numeric_limits<Rank>::max()) const;

  // What each member of such a gang may fill.
  Bytes room_of_member(Rank gang_size) const;

  // Of that, what the snapshots of a backward sweep may.
  Bytes room_for_snapshots(Rank gang_size) const;

  // Changes the plan so that its snapshots and checkpoints fit: see plan/checkpoint_places.h. It
  // gets more nodes only if its gang size is not `fixed`. If they cannot be made to, its prediction
  // gets a warning.
  void fit(Plan& plan, const ClusterProfile& profile, bool fixed) const;

  // The nodes that the plan's checkpoints need. If no number would do, one more than the cluster
  // has.
  Rank nodes_needed(const Plan& plan, const ClusterProfile& profile) const;

  // If the plan needs more nodes only because its blocks are too few to be shared out: the gang
  // for which it should be laid out instead.
  std::optional<Rank> gang_to_lay_out_for(const Plan& plan, const ClusterProfile& profile) const;

 private:
  CheckpointRoom room_for_checkpoints(const Plan& plan) const;

  struct SharedDisk {
    DiskRoom room;
    Rank sharers = 1;  // Of its file system.
  };

  std::vector<SharedDisk> disks_;
};

}  // namespace harrow
