// The planner's part when a job's cluster is no longer the one that accepted it.
#pragma once

#include <stop_token>

#include "network/leaf_file.h"
#include "node/accept/cluster_census.h"
#include "schedule/coordinator/claim.h"
#include "schedule/passing_on.h"

namespace harrow {

ClusterSize size_of(const ClusterView& cluster);
FormerCluster outline_of(const ClusterView& cluster);

// Whether that cluster had more nodes of some size or above than this one knows.
bool lacks_some_of(const ClusterCensus& census, const FormerCluster& former);
// A plan that does not fit the live nodes is then made for those.
void count_as_absent(ClusterCensus& census, const FormerCluster& former);

// For a need that follows the cluster, which only a plan that can run now meets. Throws Unavailable
// if nodes have gone since, because a refusal would be remembered for the cluster that had them.
void keep_to_live_nodes(ClusterCensus& census, const PlanNeed& need);

// A job that begins again keeps its new plan when the nodes return. So this throws Refused if that
// plan is far more work than the one that it waits with.
void require_bearable(const JobShape& fresh, const JobShape& old, const PlanNeed& need);

// Another layout of `old`, which takes over its checkpoints as `heirs` then says. Throws Refused if
// none fits, if a run would lose its work, or if a need for more speed is not met. It changes only
// the times of `old`. If a cluster that has shrunk cannot take the furthest checkpoints, it goes on
// from their narrow stand-ins.
Plan plan_to_go_on(Plan& old, const LeafFile& leaves, const schedule::Manifests& manifests,
                   const PlanNeed& need, const ClusterCensus& census, schedule::Heirs& heirs,
                   std::stop_token stop);

}  // namespace harrow
