// The bound on how long later jobs can keep a waiting one from starting.
//
// Backfilling trusts predictions, which can be ten times too low, and any job may start while a
// wide one is short of live nodes. So a start out of turn is only on loan. Once the job that was
// passed has waited for kQueuePatience, it lets no more pass on account of those jobs (shares.h),
// and they make way for it as soon as that would give it room (preemption.h).
#pragma once

#include <vector>

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// Until then, jobs with less work go before it.
WallTime due_at(const Applicant& job, const Capacity& capacity);

// The running jobs that came after `job`, started while it waited, and would be behind it if they
// were still in the queue. None until it has waited long, unless it was stopped only briefly.
std::set<const Applicant*> jobs_that_passed(const Applicant& job,
                                            const std::vector<Applicant>& jobs, WallTime now);

}  // namespace harrow::schedule
