// The cluster as the planner should see it.
#pragma once

#include <vector>

#include "ledger/membership.h"
#include "plan/plan.h"

namespace harrow {

// The planner knows one size of node. Where caps differ it gets the size at which the nodes that
// are at least so large hold the most together. There is at least one node.
ClusterProfile profile_of(std::vector<NodeProfile> nodes);

}  // namespace harrow
