// Reorders a stem's commuting steps so that long stretches of them touch few modes, as state-vector
// simulators do with gates. A stretch that fits a member's share needs no network, one that fits a
// block is a phase, and one that fits a tile is a pass.
//
// No step becomes wider or dearer than it was, and each still sums and adds the same modes.
#pragma once

#include <span>

#include "plan/layout/stem.h"

namespace harrow::layout {

// A capacity is the most elements that the modes touched by one stretch should span. The stretches
// for each capacity are cut into shorter ones for the next.
void gather_local_steps(std::span<StemStep> steps, std::span<const double> capacities);

}  // namespace harrow::layout
