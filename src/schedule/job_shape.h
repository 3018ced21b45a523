// What scheduling needs of a plan, so that neither allocator nor coordinator ever decodes one.
#pragma once

#include <vector>

#include "ledger/jobs/records.h"
#include "plan/plan.h"

namespace harrow {

// `caps` has one for each node that may run the job. Where they differ, the shape counts real nodes
// of those sizes, and not the plan's equal ones.
JobShape shape_of(const Plan& plan, std::vector<Bytes> caps = {});

// For a cluster of several hosts, whose gangs deal their blocks again as they go. A member of the
// smallest gang may then take more than an equal share, as far as a node of `cap` allows.
void allow_for_dealing(JobShape& shape, const Plan& plan, Bytes cap);

// `stored` is a shape of this plan, for other nodes. The same, with what depends on the nodes'
// memory found again.
JobShape refitted(JobShape stored, const Plan& plan, std::vector<Bytes> caps);

// Whether a gang of this size may miss the promised time to resume, if restoring takes longer in
// proportion.
bool resumes_late_on(const JobShape& shape, Rank gang_size);

}  // namespace harrow
