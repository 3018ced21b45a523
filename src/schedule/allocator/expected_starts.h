// When each waiting job should start.
//
// The queue is played forward in its present order, with each job's predicted work. Jobs that come
// later may go first, so this is an estimate and no promise.
#pragma once

#include <vector>

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// Takes jobs in their order, with their targets. A job that runs, or is stranded, has
// no expected start. An earlier estimate stands while it is roughly right, since each change is a
// write to the ledger.
void estimate_starts(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now);

}  // namespace harrow::schedule
