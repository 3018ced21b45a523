// A node that needs its gang's memory to plan a submission (node/accept/node_recall.h) leaves its
// job as one that is being drained does, and is not lent again while it is wanted.
#pragma once

#include <functional>

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

// What `allocate_among` decides if the wanted nodes are to be spared. A job that waits only because
// of them says so.
Loans spare_wanted_nodes(const std::set<NodeId>& wanted, const Nodes& nodes, const Loans& before,
                         const std::function<Loans(const Nodes&)>& allocate_among);

}  // namespace harrow::schedule
