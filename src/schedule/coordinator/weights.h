// Chooses the weights with which a gang's blocks are dealt: so that its members finish together,
// as nearly as their rooms allow. No member ever gets more than its room.
#pragma once

#include <vector>

#include "ledger/jobs/records.h"
#include "plan/deal.h"

namespace harrow::schedule {

// A member, as far as the deal goes.
struct MemberCapacity {
  std::uint64_t room = 0;
  double slowness = 1;  // Its time for a block, against a sound member's.
};

// Their rooms must hold the job. Members that are alike, or that all have room, are dealt evenly.
Weights choose_weights(const Rooms& rooms, const std::vector<MemberCapacity>& capacities);

// The time that the last member takes over its blocks, in a sound member's times for a block.
double time_for_blocks(const Rooms& rooms, const std::vector<MemberCapacity>& capacities,
                       const Weights& weights);

}  // namespace harrow::schedule
