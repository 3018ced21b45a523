// Cuts a stem into phases and chooses their block modes, by a shortest path over the places between
// steps. An edge is a phase, and costs its exchange, its pass over memory, and its arithmetic on
// the fullest member. Each place remembers the few cheapest ways there, with their block modes.
#pragma once

#include <optional>
#include <vector>

#include "plan/cost/gang_rates.h"
#include "plan/layout/limits.h"
#include "plan/layout/stem.h"

namespace harrow::layout {

struct Segment {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  Modes block_modes;
  bool ends_in_valley = false;  // Only so that a checkpoint can be taken where the tensor is small.
};

// The block modes that a stem's two ends must have, where they are not free.
struct StemEnds {
  std::optional<Modes> start;
  std::optional<Modes> finish;
};

// The segments cover all the steps. A segment has a block mode that its input lacks only if that
// input is replicated: after a segment without block modes, or as a free start within
// `limits.operand`.
std::vector<Segment> find_phases(const Stem& stem, const StemEnds& ends, const Limits& limits,
                                 const GangRates& rates);

}  // namespace harrow::layout
