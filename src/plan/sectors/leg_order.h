// Chooses the order in which a tensor's legs are stored between two passes.
//
// A pass moves its tiles in pieces that lie together in memory: *stretches* of rows if the last
// legs are active in it, and *runs* of lanes if they are spectators. Each piece costs a walk
// through the tables, and wastes parts of two cache lines. So the last legs should have many
// states, and be of one kind for the pass that writes the tensor, and also for the pass that reads
// it. In a sweep of a lattice those are usually the legs that both passes touch.
#pragma once

#include "plan/sectors/phases.h"

namespace harrow::sectors {

// It changes no size and no step.
void order_legs(const ChargeTable& charges, std::span<PlannedPhase> phases);

// Each tile takes a walk through the tables, and each of its steps a few calls. So one of few rows
// takes in some spectators. They are its input's first, and leave the runs of lanes as they are.
void fill_small_tiles(const ChargeTable& charges, std::span<PlannedPhase> phases);

}  // namespace harrow::sectors
