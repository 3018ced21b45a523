// The nodes that a new job is planned for, as they are when it arrives.
#pragma once

#include "execute/sum_room.h"
#include "node/accept/cluster_disks.h"
#include "node/accept/cluster_rates.h"
#include "node/accept/pooling.h"
#include "schedule/node_parts.h"

namespace harrow {

struct ClusterCensus {
  ClusterView live;
  ClusterView known;  // With the nodes that have gone or are being drained, and may return.
  ClusterRates rates;
  std::vector<Bytes> disk_sizes;  // A refusal is final, so it must hold even when they are empty.
  std::size_t live_disks = 0;     // The first so many of those are of live nodes.
  ClusterDisks disks;

  // Each node that works on a job also holds its leaves.
  SumDisks disks_for_sums(Bytes leaves) const;
};

// Throws Refused if too few nodes live, and Unavailable if that may be about to change, or if
// another node should plan in place of `self`.
ClusterCensus take_census(const NodeParts& parts, const NodeId& self);

// An idle cluster measures its rates within seconds of starting, and a job that began before that
// would put the survey off until it ended. So this waits for them, for at most kRatesPatience.
ClusterCensus take_measured_census(const NodeParts& parts, const NodeId& self,
                                   std::stop_token stop);

}  // namespace harrow
