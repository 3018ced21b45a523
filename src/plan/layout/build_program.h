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

// As build_program(), but it loads one leaf in whatever layout suits the steps.
Program build_with_free_leaf(const ModeTable& table, const ModeTree& tree, const Limits& limits,
                             const GangRates& rates, TreeId leaf);

// That leaf is value 0, which no operation makes, and only a phase reads. It and the result have
// these block modes. The tree has one slice.
Program build_from_value(const ModeTable& table, const ModeTree& tree, const Limits& limits,
                         const GangRates& rates, TreeId leaf, const Modes& of_leaf,
                         const Modes& of_result);

}  // namespace harrow::layout
