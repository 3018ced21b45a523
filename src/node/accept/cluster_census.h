// The nodes that a job is planned for, as they are at its turn.
#pragma once

#include "execute/sum_room.h"
#include "node/accept/cluster_rates.h"
#include "node/accept/pooling.h"
#include "prepare/cluster_disks.h"
#include "schedule/node_parts.h"

namespace harrow {

// The disks that a job's files may count on. A drained disk takes no file, and nothing would hold
// back a job that needs it, so it is left out however few nodes stay.
struct DiskSizes {
  // At least kBlobCopies of the nodes live.
  explicit DiskSizes(const std::vector<NodeStatus>& nodes);

  // Each node that works on a job also holds its leaves.
  SumDisks for_sums(Bytes leaves) const;

  std::vector<Bytes> all;   // A refusal is final, so it must hold even when they are empty.
  std::size_t present = 0;  // The first so many are of live nodes, but never under kBlobCopies.
  std::size_t drained = 0;  // So many are left out.
};

// What the disks take of blobs, whose copies must be on different ones. Nodes may share a file
// system, and that may hold other things. An absent node counts, since a refusal is final.
// There are at least kBlobCopies nodes.
Bytes blob_capacity_of(const std::vector<NodeStatus>& nodes);

struct ClusterCensus {
  ClusterView live;
  ClusterView known;  // With the nodes that have gone or are being drained, and may return.
  ClusterRates rates;
  DiskSizes disk_sizes;
  ClusterDisks disks;
  Bytes blob_capacity = 0;
  std::size_t unfinished_jobs = 0;  // Only counted for a job that goes on from its checkpoints.
};

// The machines on which a gang of this size would run.
ClusterProfile gang_profile(const ClusterCensus& census, Rank gang_size);

// A client whose new job is refused can submit it again, but a refusal ends an accepted job's hope
// of a plan. So that must not come from nodes that are only away: such a job waits while too few
// live.
enum class CensusFor { kNewJob, kAcceptedJob };

// Throws Refused if too few nodes live for a new job, and Unavailable if that may be about to
// change, or if another node should plan in place of `self`.
ClusterCensus take_census(const NodeParts& parts, const NodeId& self, CensusFor job);

// An idle cluster measures its rates within seconds of starting, and a job that began before that
// would put the survey off until it ended. So this waits for them, for at most kRatesPatience.
ClusterCensus take_measured_census(const NodeParts& parts, const NodeId& self, CensusFor job,
                                   std::stop_token stop);

}  // namespace harrow
