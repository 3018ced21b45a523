// Keeps work off the hosts of the ledger's voters, where the cluster can spare them. Every node
// depends on those hosts' cores and links. See journal/decisions/ledger-under-load.md.
#pragma once

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

// The nodes to allocate from, if not all. One that is in a loan stays until it is given back, so a
// new voter breaks no gang.
std::optional<Nodes> without_voters_hosts(const Nodes& nodes, const std::set<NodeId>& voters,
                                          const Queue& queue, const Loans& loans);

}  // namespace harrow::schedule
