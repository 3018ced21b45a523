// The part of the disks' free room that a new job's sums may take. Jobs whose shares do not fit
// together wait for each other: see schedule/allocator/sum_shares.h.
#pragma once

#include "node/accept/cluster_census.h"

namespace harrow {

// Files are spread evenly, so what this node's disk holds is at first taken to be on each of the
// others too. If that is what makes the share large, the nodes are asked.
double share_of_disks(const Plan& plan, const DiskSizes& sizes, const NodeParts& parts);

}  // namespace harrow
