// Reorders a stem's commuting steps so that long stretches of them touch few modes, as state-vector
// simulators do with gates. With a block's capacity a stretch is a phase; with a tile's, a pass.
//
// No step becomes wider or dearer than it was, and each still sums and adds the same modes.
#pragma once

#include <span>

#include "plan/layout/stem.h"

namespace harrow::layout {

// `capacity` is the most elements that the modes touched by one stretch should span.
void gather_local_steps(std::span<StemStep> steps, double capacity);

}  // namespace harrow::layout
