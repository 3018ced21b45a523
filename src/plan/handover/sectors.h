// The schedule of a program in sectors, read back from that program. Its steps and its passes stay,
// so neither the symmetry nor the order is sought again.
#pragma once

#include "plan/handover/lineage.h"
#include "plan/sectors/schedule.h"

namespace harrow::handover {

// Its phases will pass through the `pinned` values, which are symmetric ones of the plan.
std::optional<sectors::Schedule> schedule_of(const Plan& plan, const Lineage& lineage,
                                             std::span<const ValueId> pinned);

}  // namespace harrow::handover
