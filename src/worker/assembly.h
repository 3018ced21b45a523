// A job's last piece of work: adding the committed sums, in their fixed order, into its result.
// A gang of one does it, so its memory is accounted for like any other gang's.
#pragma once

#include "schedule/files/job_files.h"

namespace harrow::schedule {

// The result is that of the first run, and the others tell its accuracy. If they leave a doubt, it
// names the run that is needed instead. It also names the sums that must be computed again.
Finished assemble(const NodeParts& parts, JobFiles& files, const JobId& job,
                  const Digest& plan_hash, const Plan& plan, const Assignment& assignment);

// Whether the sample of this task is known to have its verdict without the task's run.
bool is_settled(const NodeParts& parts, JobFiles& files, const JobId& job, const Plan& plan,
                std::uint64_t task);

}  // namespace harrow::schedule
