// Where each job's coordinator runs.
#pragma once

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// For one that commits nothing: see commit_watch.h.
void depose_coordinator(Loan& loan);

// Once the nodes are lent: gives a coordinator to each job that needs one.
void place_coordinators(std::vector<Applicant>& jobs, const Capacity& capacity,
                        const NodeId& allocator);

}  // namespace harrow::schedule
