// The cluster as the planner should see it: one size of node, and a share of the processors.
#pragma once

#include <vector>

#include "ledger/nodes/membership.h"
#include "plan/plan.h"
#include "wire/http_client.h"

namespace harrow {

// The planner knows one size of node. Where caps differ it gets the size at which the nodes that
// are at least so large hold the most together. There is at least one node.
ClusterProfile profile_of(std::vector<NodeProfile> nodes, const Rates& rates = kNominalRates);

// PlanOptions::share, beside so many unfinished jobs. In few steps, since each has its own plans in
// the cache.
double expected_share(std::size_t jobs);

// Healthy nodes can lose their leases all at once, and take seconds to register again. A refusal,
// or a plan for the few that are listed meanwhile, would last much longer. So this throws
// Unavailable if enough of the `unlisted` answer to make that difference. A refusal needs
// more: that they are known to be dead.
void require_settled(HttpClient& client, std::size_t live, const std::vector<Peer>& unlisted);

}  // namespace harrow
