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

#include "plan/block_map.h"
#include "plan/program.h"

namespace harrow {

// The units in which a member's part is counted.
struct ShareUnits {
  std::uint64_t whole = 1;   // A multiple of `blocks`.
  std::uint64_t blocks = 1;  // Into which most of the work is cut.
};

// How much a member can hold, and how fast it works.
struct MemberCapacity {
  std::uint64_t room = 0;
  double slowness = 1;  // Its time for a block, against a sound member's.
};

// Their rooms together must hold the job. Members of equal speed that all have room for an equal
// part get equal weights.
Weights choose_weights(ShareUnits units, const std::vector<MemberCapacity>& capacities);

// The time that the last member takes over its blocks, in a sound member's times for a block.
double time_for_blocks(ShareUnits units, const std::vector<MemberCapacity>& capacities,
                       const Weights& weights);

// The number of blocks in which the most elements are worked on.
std::uint64_t usual_blocks(const Program& program);

// The largest part of `whole` whose memory bound is within `allowance`: from `fits`, which is so or
// is zero, up to `most`. It is found to within `precision` of itself.
std::uint64_t largest_room(const Program& program, Bytes allowance, std::uint64_t whole,
                           std::uint64_t fits, std::uint64_t most, double precision);

}  // namespace harrow
