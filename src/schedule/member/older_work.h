// What a member makes of the work that nodes of format 7 did. journal/bugs has
// their faults, as A1, A2, A3, A11 and N1003.
#pragma once

#include "schedule/member/job_files.h"

namespace harrow::schedule {

// Whether such nodes may have run the plan, and got some plans of its kind wrong.
bool is_unsafe_on_older_nodes(const Plan& plan);

// Of such a plan: whether their sums may be wrong, and no check show it.
bool may_hide_older_faults(const Plan& plan, const std::function<LeafFile()>& leaves);

// Of such a plan: whether they checked its samples less well than is promised.
bool has_weakly_checked_samples(const Plan& plan);

// Such nodes took care in only some sums of a first check. It then decides nothing, and the job
// gets a further run in its place.
void disregard_sampled_check(Plan& plan);

// An unchecked real form that such nodes planned gets the runs of a check, which they could not
// make. The first lets a member make them, and the second has the assembly ask for them.
void allow_check_of_older_form(Plan& plan);
void require_check_of_older_form(Plan& plan);

}  // namespace harrow::schedule
