// A node that needs its gang's memory to plan a submission (submission_queue.h) leaves its
// job as one that is being drained does, and is not lent again while it is wanted.
#pragma once

#include <functional>

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

// What `allocate_among` decides if the wanted nodes are to be spared. A job that waits only because
// of them says so. One that has spared a node lately first gets the time to make up for that, and
// one that has begun takes its nodes back after kLongestPauseForPlanning.
Loans spare_wanted_nodes(std::set<NodeId> wanted, const Queue& queue, const Nodes& nodes,
                         const Loans& before, WallTime now,
                         const std::function<Loans(const Nodes&)>& allocate_among);

}  // namespace harrow::schedule
