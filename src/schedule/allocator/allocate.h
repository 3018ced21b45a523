// The allocator's one decision: which nodes each job may use, and where its coordinator runs. It
// is a pure function of what the ledger holds, so a new allocator has nothing to rebuild.
//
// No node is in two loans. A node that is taken back stays `recalled`, and is lent to nobody else,
// until the job's coordinator says that it has let go. See journal/scheduling.md.
#pragma once

#include <map>
#include <set>

#include "ledger/jobs/records.h"

namespace harrow::schedule {

using Queue = std::map<JobId, QueueEntry>;
using Loans = std::map<JobId, Loan>;
using Nodes = std::map<NodeId, LiveNode>;
using FullDisks = std::set<NodeId>;

// Returns a loan for each job in the queue. One that differs from before has the next number.
// The `allocator` keeps work off its own node where it can: losing both roles at once takes a whole
// lease to repair.
Loans allocate(const Queue& queue, const Loans& before, const Nodes& nodes, const FullDisks& full,
               const NodeId& allocator, WallTime now);

}  // namespace harrow::schedule
