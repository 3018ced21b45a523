// Chooses the weights by which a gang's blocks are divided among its members (the block map): so
// that they finish together, as nearly as their memory allows. No member ever gets more than its
// room.
//
// It bisects on the finishing time. In a given time a member can do time / slowness blocks, but no
// more than it has room for. The answer is the shortest time in which they do all the blocks. For
// example, 100 blocks on four members, of which one is three times as slow, go 30, 30, 30 and 10,
// and take a time of 30. With equal parts the slow member would take 75.
#pragma once

#include <vector>

#include "ledger/jobs/records.h"
#include "plan/block_map.h"

namespace harrow::schedule {

// How much a member can hold, and how fast it works.
struct MemberCapacity {
  std::uint64_t room = 0;
  double slowness = 1;  // Its time for a block, against a sound member's.
};

// Their rooms together must hold the job. Members of equal speed that all have room for an equal
// part get equal weights.
Weights choose_weights(const Rooms& rooms, const std::vector<MemberCapacity>& capacities);

// The time that the last member takes over its blocks, in a sound member's times for a block.
double time_for_blocks(const Rooms& rooms, const std::vector<MemberCapacity>& capacities,
                       const Weights& weights);

}  // namespace harrow::schedule
