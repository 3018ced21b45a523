// Running jobs' shares drift apart as nodes fail and jobs come and go. This moves them back, where
// that repays the regrouping.
//
// Nodes go only from an owner who is above its share to one who is below its own, and who has at
// least two fewer. So the odd node of a cluster is not handed to and fro as the jobs' claims to it
// change, and no job is stopped.
#pragma once

#include <vector>

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// Once the idle nodes are lent: recalls the surplus that other owners' jobs should have.
void even_out(std::vector<Applicant>& jobs, const Capacity& capacity, const FullDisks& full,
              WallTime now);

}  // namespace harrow::schedule
