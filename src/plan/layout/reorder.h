// Reorders a stem's commuting steps so that long stretches of them touch few modes, as state-vector
// simulators do with gates. A stretch that fits a member's share needs no network, one that fits a
// block is a phase, and one that fits a tile is a pass.
//
// For example, a brick circuit on six qubits comes layer by layer, and each layer touches them all:
//
//      01 23 45 | 12 34 | 01 23 45
//
// Gates on different qubits commute, so it can also be run as
//
//      01 23 12 01 | 45 34 23 45
//
// The first stretch leaves qubits 4 and 5 alone, and the second 0 and 1. Those can be block modes,
// so the three layers need one exchange.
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
