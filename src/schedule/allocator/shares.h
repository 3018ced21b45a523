// How the nodes beyond the admitted jobs' needs are shared out.
//
// For example, take 16 machines. Ann has two long jobs that need 2 nodes each, and Bob has one that
// needs 6. All three can use more. Admission takes 10 nodes. The other 6 go one at a time to the
// owner who has fewest, so Ann ends with 8 between her two jobs, and Bob with 8.
#pragma once

#include "schedule/allocator/node_pool.h"

namespace harrow::schedule {

// Raises the targets of admitted jobs until they fill the processors: equally between owners, and
// for each owner where the most work is left for each node. Jobs that are nearly over come last.
// Narrow jobs may get idle nodes beyond that. A target that is near one of its job's aligned sizes
// is then moved there.
void share_out(std::vector<Applicant>& jobs, const Capacity& capacity);

// Lends idle nodes up to the targets, or else to the jobs that end last (ending_together.h). A job
// keeps more than its target until another job needs the nodes, or would gain more by them than the
// regrouping costs.
void resize(std::vector<Applicant>& jobs, const Capacity& capacity, NodePool& pool);

}  // namespace harrow::schedule
