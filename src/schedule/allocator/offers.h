// Which jobs are told that a plan for the cluster as it is now might serve them better. Their
// coordinators decide whether to ask for one: see coordinator/following.cc.
#pragma once

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// Whether the job is paused for want of memory, and could be planned for the nodes that are left.
bool has_outgrown(const Applicant& job, const Capacity& capacity);

// Sets each Loan::offer and Loan::fitting_plans, once all nodes are lent. A job that runs gets an
// offer only if nodes are idle, no job waits for them, and with them it would have far more than it
// was laid out for.
void make_offers(std::vector<Applicant>& jobs, const Capacity& capacity);

}  // namespace harrow::schedule
