// Work that consecutive slices have in common is done once for them all.
//
// The sliced modes that the least work depends on are made to vary fastest. A step that depends on
// none of the fastest few has the same result for a whole period of slices, so it goes first, and
// its result is kept meanwhile. The plan alone fixes all this: no sum depends on who runs what.
//
// For example, x and y are sliced, and have 2 values each. A subtree that costs 90 has only x, and
// the other steps cost 10 and have both. With y varying fastest, the subtree is needed only for
// every second slice, so the four slices cost 2 * 90 + 4 * 10 = 220 in place of 400.
#pragma once

#include <cstdint>

#include "plan/program.h"

namespace harrow::layout {

// Reorders the sliced modes and the operations, cuts phases, and sets periods of at most
// `most_period`. Values must then be placed again. Returns false, having changed nothing, if there
// is little to gain or a slice has blocked values.
bool reuse_between_slices(Program& program, const Network& network, std::uint64_t most_period);

}  // namespace harrow::layout
