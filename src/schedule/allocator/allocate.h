// The allocator's one decision: which nodes each job may use, and where its coordinator runs. It is
// a pure function of what the ledger holds, so a new allocator has nothing to rebuild.
//
// Each round goes through these steps:
//   1. Drop from each loan the nodes that have died, failed the job, or been given back.
//   2. Order the jobs (priority.h).
//   3. Admit them at the fewest nodes that they need, with backfill and preemption (admission.h).
//   4. Share out the other nodes (shares.h), with room for the jobs to come (arrivals.h).
//   5. Tell the jobs for which another plan may be better (offers.h).
//   6. Place coordinators, and estimate when the waiting jobs start (expected_starts.h).
//
// No node is in two loans. A node that is taken back stays `recalled`, and is lent to nobody else,
// until the job's coordinator says that it has let go, which it must do in time if another job
// waits for the node. See journal/decisions/one-priority.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "ledger/jobs/records.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

using Queue = std::map<JobId, QueueEntry>;
using Loans = std::map<JobId, Loan>;
using Nodes = std::map<NodeId, LiveNode>;
using FullDisks = std::set<NodeId>;
using Verdicts = std::map<NodeRef, Standing>;  // On the nodes that are not sound: see health.h.
using Planners = std::set<NodeId>;  // That are planning large submissions: see arrivals.h.

// Of the allocator's own disk, which stands for all, since files are spread evenly. It is dear.
using DiskUse = std::function<Bytes()>;

// Step 1: drops from the job's loan what has died, failed the job, or been given back.
void prune(Applicant& job, const Nodes& nodes);

// Returns a loan for each job in the queue. One that differs from before has the next number.
// The `allocator` keeps work off its own node where it can: losing both roles at once takes a whole
// lease to repair. The coordinators of the `silent` jobs are replaced: see commit_watch.h.
Loans allocate(const Queue& queue, const Loans& before, const Nodes& listed, const FullDisks& full,
               const NodeId& allocator, WallTime now, const std::set<JobId>& silent = {},
               const Verdicts& verdicts = {}, const DiskUse& disk_used = {},
               const Planners& planners = {});

}  // namespace harrow::schedule
