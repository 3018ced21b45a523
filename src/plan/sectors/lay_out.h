// From a contraction order to a plan whose large tensors hold only what a symmetry allows.
//
// The order becomes one stem (stem.h), its steps are grouped into passes (passes.h), and those into
// phases (phases.h), for one number of blocks after another. The result is an ordinary program,
// some of whose phases have an entry in Program::sector_phases.
#pragma once

#include "plan/sectors/schedule.h"

namespace harrow {

struct SectorPlan {
  Plan plan;
  bool is_even = false;  // Otherwise a longer search may find a far better order.
};

// It follows `dense_order` or a cheaper one (choose_order.h). `options` must have a symmetry. None
// if it does not fit, even in slices, or if no order is of a kind that sectors can follow. The
// sweeps heed `deadline`. After `processor_time` it builds at most a few more programs, and slices
// no further.
std::optional<SectorPlan> lay_out_in_sectors(const Network& network, const SsaPath& dense_order,
                                             const ClusterProfile& profile,
                                             const PlanOptions& options, const Deadline& deadline,
                                             Seconds processor_time);

// The same, with its passes as they are. None if it does not fit so many nodes.
std::optional<Plan> lay_out_schedule(const Network& network, const sectors::Schedule& schedule,
                                     const ClusterProfile& profile, Rank most_needed);

}  // namespace harrow
