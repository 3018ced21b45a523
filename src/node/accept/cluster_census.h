// The nodes that a new job is planned for, as they are when it arrives.
#pragma once

#include "execute/sum_room.h"
#include "node/accept/cluster_rates.h"
#include "node/accept/pooling.h"
#include "schedule/node_parts.h"

namespace harrow {

struct ClusterCensus {
  ClusterView live;
  ClusterView known;  // With the nodes that have gone, and may return.
  ClusterRates rates;
  std::vector<Bytes> disk_sizes;  // A refusal is final, so it must hold even when they are empty.

  // Each node that works on a job also holds its leaves.
  SumDisks disks_for_sums(Bytes leaves) const;
};

// Throws Refused if too few nodes live, and Unavailable if that may be about to change, or if
// another node should plan in place of `self`.
ClusterCensus take_census(const NodeParts& parts, const NodeId& self);

}  // namespace harrow
