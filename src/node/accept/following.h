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

using AdjustCensus = std::function<void(ClusterCensus&)>;
using Prepare = std::function<void(const AdjustCensus&)>;  // Plans for the census, once adjusted.

// For a job whose present plan cannot give the answer, so that a refusal is final. It throws a
// plain Refused only if that holds for the live nodes, for all known ones, and for the cluster that
// accepted the job. A plan for either of the latter waits for such a cluster.
void prepare_for_any_cluster(const Prepare& prepare, const FormerCluster& former);

// For a need that follows the cluster, which only a plan that can run now meets. Throws Unavailable
// if nodes have gone since, because a refusal would be remembered for the cluster that had them.
void keep_to_live_nodes(ClusterCensus& census, const PlanNeed& need);

// Throws Refused if a fresh plan is so much more work than the one that the job waits with that it
// would hold the nodes that are left to little purpose.
void require_bearable(const JobShape& fresh, const JobShape& old, const PlanNeed& need);

// Of one run: what its checkpoints hold, and what another layout can take over.
struct Shares {
  double done = 0, kept = 0;
};

// Whether a job takes a layout whose runs take `time` times as long, and that may need one more run
// as a check. If that would make work again, it must end much sooner all the same, and the job must
// have stopped for it before: most places of a checkpoint cost nothing.
bool may_grow_from(Shares run, double time, bool adds_run, std::uint32_t stops);

// What a new plan takes over from a job's present one.
struct Handing {
  enum class Kind {
    kNothing,
    kAll,       // It is another layout.
    kStandIns,  // Likewise, but the furthest checkpoints stay with the present plan.
  };

  Kind kind = Kind::kNothing;
  schedule::Heirs heirs;
};

using ProveAgain = std::function<std::optional<NormProof>(const Plan&)>;

// Another layout of `old`, which is the plan of `wanted`, and has these checkpoints. It changes
// only the times of `old`.
//
// For a cluster that has shrunk, it throws Refused if none fits or can take the work over. For one
// that has grown, it throws Refused if none is much faster, and NotNow if the checkpoints are in
// the way.
Plan plan_to_go_on(Plan& old, const LeafFile& leaves, schedule::Manifests manifests,
                   const PlanWanted& wanted, const ClusterCensus& census, Handing& handing,
                   const ProveAgain& prove, std::stop_token stop);

}  // namespace harrow
