// Planning for nodes whose caps differ. The planner knows one size of node, so it is asked twice:
// for the nodes of one size as they are, and for all memory *pooled*, with each large node counted
// as several of the smallest. See journal/decisions/uneven-shares.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "ledger/jobs/records.h"
#include "plan/plan.h"

namespace harrow {

struct ClusterView {
  ClusterProfile even;
  std::optional<ClusterProfile> pooled;  // Only if it has more memory.
  std::vector<Bytes> caps;               // Ascending.
};

// There is at least one node.
ClusterView view_of(const std::vector<NodeProfile>& nodes, const Rates& rates);

// The plan that is predicted to end sooner. Throws Refused only if neither can be made.
using PlanFor = std::function<Plan(const ClusterProfile&)>;
Plan plan_for(const ClusterView& cluster, const PlanOptions& options,
              const PlanFor& plan_for_profile);

// A change of plan takes time, and some jobs must then begin again. If the cluster could not hold
// `plan` without its two largest nodes, this lays the same order out for the others, and takes that
// unless it costs far more.
using PlanWith = std::function<Plan(const ClusterProfile&, const PlanOptions&)>;
Plan with_nodes_to_spare(Plan plan, const ClusterView& cluster, PlanOptions options,
                         const PlanWith& make);

bool holds(const std::vector<Bytes>& caps, const JobShape& shape);

// None if nodes with these caps could hold the job after any two failures.
std::optional<std::string> spare_nodes_warning(const JobShape& shape, std::vector<Bytes> caps);

// The first of their profiles that has so many nodes.
ClusterProfile profile_with(Rank nodes, const ClusterView& live, const ClusterView& known);

// For the live nodes if they can hold it, and otherwise for all that are known.
JobShape shape_on(const Plan& plan, const ClusterView& live, const ClusterView& known);

}  // namespace harrow
