// Which jobs may begin, as far as the disks go.
//
// A job keeps its partial sums from its start to its end, also while it is paused, and is planned
// so that they fit the disks if it is alone. Jobs that together need more would each fill a part,
// and then wait for each other for ever. So a job begins only if its sums fit beside those of all
// the jobs that have begun. One that has had no nodes for some minutes lends the room that it has
// not used. When it can run again, later jobs save and stop so that it has that room back.
#pragma once

#include <vector>

#include "schedule/allocator/allocate.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

// Takes jobs in their order, and says of each that must wait why it must. It may stop running jobs.
void hold_back_for_disks(std::vector<Applicant>& jobs, const Nodes& nodes, const DiskUse& used);

}  // namespace harrow::schedule
