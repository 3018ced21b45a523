// From a contraction order to a plan whose large tensors hold only what a symmetry allows.
//
// The order becomes one stem (stem.h), its steps are grouped into passes (passes.h), and those into
// phases (phases.h), for one number of blocks after another. The result is an ordinary program,
// some of whose phases have an entry in Program::sector_phases.
#pragma once

#include "plan/sectors/orders.h"

namespace harrow {

// It takes the cheapest of the orders. `options` must have a symmetry. None if it does not fit,
// even in slices, or if no order is of a kind that sectors can follow.
std::optional<Plan> lay_out_in_sectors(const Network& network, std::span<const SectorOrder> orders,
                                       const ClusterProfile& profile, const PlanOptions& options);

}  // namespace harrow
