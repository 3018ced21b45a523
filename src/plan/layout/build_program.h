// Turns a tree into operations, from the root down. The operation that uses a value says how it
// must be cut, and the stem that makes it ends with whatever exchange delivers that.
#pragma once

#include "plan/cost/gang_rates.h"
#include "plan/layout/limits.h"
#include "plan/layout/mode_tree.h"

namespace harrow::layout {

// The program has no offsets, workspace or checkpoint marks yet.
Program build_program(const ModeTable& table, const ModeTree& tree, const Limits& limits,
                      const GangRates& rates);

// A program that only makes these nodes, one after the other. They are its first values, and are
// replicated, with the layouts of their modes.
Program build_small_values(const ModeTable& table, const ModeTree& tree,
                           std::span<const TreeId> nodes, const GangRates& rates);

}  // namespace harrow::layout
