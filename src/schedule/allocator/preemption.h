// Stopping running jobs, at a checkpoint, for one that would otherwise wait far too long.
//
// A job at its fewest nodes can give none back, so in a cluster that is full of long jobs neither
// fair shares nor priorities would count until one of them ends. Jobs therefore yield:
//   - at once, to a job that a failure stopped before they started.
//   - newest first, to a job that a failure has stopped and that would else miss its promise.
//   - briefly, to a job whose run is a small part of its wait. They are the next to go on.
//   - briefly too, to a job that they passed and have kept waiting (passing.h).
//   - their place in the queue, to the first waiting job, if its owner has much less than theirs,
//     or is the same and gave it a higher priority.
// In all but the first two cases, a job yields only after a stint that is many times what yielding
// costs, so it always gets on.
#pragma once

#include <vector>

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// What it costs a job to yield: a checkpoint is written, and read again.
Seconds yield_time(const JobShape& shape);

// Takes jobs in their order of precedence. Recalls all the nodes of those that are to yield, for
// one job at a time, and returns whether there were any.
bool preempt(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now);

// Marks the job that others have yielded to, until it runs.
void favour(std::vector<Applicant>& jobs);

// Once the nodes are lent: notes whose stint has begun or ended.
void note_stints(std::vector<Applicant>& jobs, WallTime now);

}  // namespace harrow::schedule
