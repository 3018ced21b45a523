// Which jobs run now. Each is admitted at the fewest nodes that it needs, in the order of
// priority.h, so a job never waits because another has more than it needs.
//
// **Backfill.** A job that finds too few nodes gets a reservation. Later jobs may start only if
// that is not expected to delay it, or if they are due to resume.
//
// **Preemption** has one rule. A job that would not start by the time that it is due stops, at a
// checkpoint, running jobs that come after it or are ten times longer, once they have had their
// least running time. It stops them only if that gives it room, the last in the order first.
//
// So a wrong prediction starves no job, a second owner gets a share of a full cluster, and a quick
// job never waits for a long one to end.
//
// A job that would otherwise wait tries suspect nodes: at first only with nodes that no other job
// wants, and once it has waited long enough, in its turn.
#pragma once

#include "schedule/allocator/node_pool.h"

namespace harrow::schedule {

// Takes jobs in their order. Gives each a target, or a reason why it waits. Returns false if it has
// preempted some instead, and must begin again.
bool admit(std::vector<Applicant>& jobs, const Capacity& capacity, NodePool& pool);

}  // namespace harrow::schedule
