// Which jobs run now, and on how many nodes. This counts nodes; allocate.cc picks them.
//
// Jobs are admitted at the fewest nodes that they need, while there are nodes and processors for
// them. What is left is then shared out. So a job never waits because another has more than it
// needs.
//
// For example, take 16 machines. Ann has two long jobs that need 2 nodes each, and Bob has one that
// needs 6. All three can use more. Admission takes 10 nodes. The other 6 go one at a time to the
// owner who has fewest, so Ann ends with 8 between her two jobs, and Bob with 8.
#pragma once

#include <vector>

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// Running jobs first; then one that others have yielded to; then those that were interrupted; then
// owners take turns by the nodes that they hold; and within a turn the long-waiting, or else the
// short, go first.
void sort_by_precedence(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now);

// Takes jobs in their order of precedence. Gives each a target, or a reason why it waits.
void admit(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now);

// Raises the targets of admitted jobs until they fill the processors: equally between owners, and
// for each owner where the most work is left for each node. Jobs that are nearly over come last.
// A target that is near one of its job's aligned sizes is then moved there.
void share_out(std::vector<Applicant>& jobs, const Capacity& capacity);

}  // namespace harrow::schedule
