// The one order of all jobs, running or waiting. By this:
//
//   1. A job that is resuming after a failure goes first.
//   2. Owners take turns: a job's *turn* is the number of nodes that its owner's earlier jobs need,
//      if they could run. An owner's own jobs go by their `priority`, and then as in 3.
//   3. The job that is *due* first. That is at its acceptance plus ten times its running time, and
//      after kQueuePatience at the latest. So short jobs go first, but pass no job for long.
//      No job is due before an older one that has ever been stopped.
//
// A job that has preempted another stands just before it for kResumePatience, and then if it
// was resuming or has a tenth as long left. So do all jobs that were there when
// it stopped, have a tenth as long left, and can end within that patience. Otherwise the order
// depends neither on the time nor on who runs, so jobs do not take turns.
#pragma once

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// Also sets each job's `due`.
void sort_by_priority(std::vector<Applicant>& jobs, const Capacity& capacity);

}  // namespace harrow::schedule
