// plan/weights.h, in the units of a job's rooms.
#pragma once

#include "ledger/jobs/records.h"
#include "plan/weights.h"

namespace harrow::schedule {

inline Weights choose_weights(const Rooms& rooms, const std::vector<MemberCapacity>& capacities) {
  return choose_weights(ShareUnits{rooms.whole, rooms.blocks}, capacities);
}

inline double time_for_blocks(const Rooms& rooms, const std::vector<MemberCapacity>& capacities,
                              const Weights& weights) {
  return time_for_blocks(ShareUnits{rooms.whole, rooms.blocks}, capacities, weights);
}

}  // namespace harrow::schedule
