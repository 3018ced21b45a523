// Which nodes to survey next, and what their figures say of their hosts. Pure functions.
#pragma once

#include <set>
#include <vector>

#include "ledger/nodes/host_rates.h"
#include "ledger/nodes/live_nodes.h"

namespace harrow::survey {

using Group = std::vector<const NodeProfile*>;  // A host's nodes are next to each other.

// Empty unless some host is due that is not `busy`. A host sends as many nodes as keep its cores
// busy. Hosts that are not due fill the group, so that the network is loaded as a gang loads it.
Group choose_group(const LiveNodes::Snapshot& live, const HostRates& known,
                   const std::set<std::string>& busy, Seconds now);

// `measured` is by rank.
HostRates summarize(const Group& group, const std::vector<Rates>& measured, Seconds now);

}  // namespace harrow::survey
