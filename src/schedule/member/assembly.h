// A job's last piece of work: adding the committed sums, in their fixed order, into its result.
// A gang of one does it, so its memory is accounted for like any other gang's.
#pragma once

#include "schedule/member/job_files.h"

namespace harrow::schedule {

// With two passes, the result is that of the first, and their difference enters its error estimate.
JobResult assemble(const NodeParts& parts, JobFiles& files, const JobId& job, const Plan& plan,
                   std::uint32_t passes);

}  // namespace harrow::schedule
