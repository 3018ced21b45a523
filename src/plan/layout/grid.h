// The blocks and the process grid of a fat step.
//
// As in COSMA, the longest of the three extents is cut again and again. The order of the cuts is
// the order of the result's block modes, so any range of consecutive blocks is a compact patch of
// the result, whatever the size of the gang.
#pragma once

#include "plan/layout/limits.h"
#include "plan/layout/mode_tree.h"

namespace harrow::layout {

struct Grid {
  Value left;
  Value right;
  Value result;
  Modes split;  // Inner block modes that stay on the result, for the next phase to sum.
  std::uint32_t blocks_per_group = 1;
  std::uint64_t window_elements = 0;
};

// Both children of `step` have at least one mode. The main child is the left one.
Grid choose_grid(const ModeTree& tree, TreeId step, const Limits& limits, Rank gang_size);

}  // namespace harrow::layout
