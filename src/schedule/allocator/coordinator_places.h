// Where each job's coordinator runs.
#pragma once

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// For one that commits nothing: see commit_watch.h.
void depose_coordinator(Loan& loan);

// Once the nodes are lent: gives a coordinator to each job that needs one.
//
// A coordinator costs its node threads, memory, and a call that stays open while it asks for a
// plan. So a job that has not begun, and has no nodes, has one only during a *turn*, and only a few
// such jobs have turns at once. However long the queue is, the others cost the nodes nothing.
void place_coordinators(std::vector<Applicant>& jobs, const Capacity& capacity,
                        const NodeId& allocator);

}  // namespace harrow::schedule
