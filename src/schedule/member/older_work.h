// What a member makes of the work that nodes of format 7 did, or do beside it. journal/bugs has
// their faults, as A1, A3 and A11.
#pragma once

#include "schedule/member/job_files.h"

namespace harrow::schedule {

// False if any is of format 7, or has left the cluster and may have been.
bool are_upgraded(Ledger& ledger, const std::vector<NodeRef>& nodes);

// Such nodes took care in only some sums of a first check. It then decides nothing, and the job
// gets a further run in its place.
void disregard_sampled_check(Plan& plan);

// For an unchecked job whose coordinator cannot have such nodes' sums computed again.
[[noreturn]] void refuse_unstable_mirror();

}  // namespace harrow::schedule
