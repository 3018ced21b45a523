// Shares the quadratic readings of one cut among layouts of it. A matrix can be observed block by
// block only if it is diagonal in the block modes, so some need a copy with other blocks.
#pragma once

#include <vector>

#include "plan/layout/mode_tree.h"

namespace harrow::layout {

struct ObservedLayout {
  Modes block_modes;
  std::vector<std::uint32_t> branches;
};

// The first has the cut's own `block_modes`, and may have no branch.
std::vector<ObservedLayout> layouts_to_observe(const ModeTree& tree,
                                               std::vector<std::uint32_t> branches,
                                               const Modes& block_modes);

}  // namespace harrow::layout
