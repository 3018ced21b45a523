// The choice of block modes for one phase, given those of the phase before.
#pragma once

#include <span>

#include "base/small_vector.h"
#include "plan/layout/limits.h"
#include "plan/layout/stem.h"

namespace harrow::layout {

using Blocking = SmallVector<LiveMode, 16>;

struct BlockingGoal {
  std::uint32_t end = 0;  // No block mode may be summed before this step.
  double blocks = 1;      // At least so many, if there are the spectators for it.
};

// Keeps what it can of `previous`, in place, and adds the spectators that live longest: Belady's
// rule. `spectators` has the longest-lived first. Of those that arrive, the first to leave again
// takes the last place, where it moves the least data.
Blocking choose_blocking(const Blocking& previous, std::span<const LiveMode> spectators,
                         BlockingGoal goal);

// The same, but no mode keeps its place: the longest-lived lead. The leading modes decide a block's
// owner, so an exchange that sends nearly everything anyway can make the next ones stay at home.
Blocking rank_blocking(Blocking previous, std::span<const LiveMode> spectators, BlockingGoal goal);

// The block modes to pass through, in order, where one exchange would make too many pieces.
std::vector<Modes> hops_between(Modes from, const Modes& to, const Limits& limits);

// The most pieces that one exchange should make.
double most_pieces(double from_blocks, double to_blocks, const Limits& limits);

}  // namespace harrow::layout
