// A queue is over when its last job is. So idle nodes go in one step to the jobs that would end
// last, and not a few to each, which would cost each a regrouping or stand idle in its loan.
//
// That never overrides the owners' equal shares (shares.h). A job forgoes the rest of its share
// only if that would save it less time than any job's regrouping is worth, so that no node would be
// recalled for it either. See journal/decisions/ending-together.md.
#pragma once

#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

// A job that is recovering or regrouping gets going first. A node that plans will soon be back.
bool is_settled(const Applicant& job);

// What its target would save a job that has `size` nodes, if it would put them to work.
Seconds saved_by_its_share(const Applicant& job, std::size_t size);

// The nodes that each job is to have now, given their shares in `target`. A job gets fewer than it
// holds only if it leaves those idle.
std::vector<std::size_t> sizes_to_end_together(const std::vector<Applicant>& jobs);

}  // namespace harrow::schedule
