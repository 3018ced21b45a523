// What a member makes of the work that nodes of format 7 did, or do beside it. journal/bugs has
// their faults, as A1, A2, A3, A11 and N1003.
#pragma once

#include "schedule/member/job_files.h"

namespace harrow::schedule {

// False if any is of format 7, or has left the cluster and may have been.
bool are_upgraded(Ledger& ledger, const std::vector<NodeRef>& nodes);

// Whether such nodes can run the plan, and get some plans of its kind wrong. No plan of this
// release that they can meet is of such a kind.
bool is_unsafe_on_older_nodes(const Plan& plan);

// Of such a plan: whether their sums may be wrong, and no check show it.
bool may_hide_older_faults(const Plan& plan, const std::function<LeafFile()>& leaves);

// Of such a plan: whether they checked its samples less well than is promised. That is worth
// computing them again, but not failing the job.
bool has_weakly_checked_samples(const Plan& plan);

// Such nodes took care in only some sums of a first check. It then decides nothing, and the job
// gets a further run in its place.
void disregard_sampled_check(Plan& plan);

// An unchecked real form that such nodes planned gets the runs of a check, which they could not
// make. The first lets a member make them, and the second has the assembly ask for them.
void allow_check_of_older_form(Plan& plan);
void require_check_of_older_form(Plan& plan);

// For a job whose coordinator cannot have such nodes' sums computed again.
[[noreturn]] void refuse_older_sums();

}  // namespace harrow::schedule
