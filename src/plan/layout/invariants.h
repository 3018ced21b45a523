// Which slice-invariant subtrees are computed once and kept for all slices.
#pragma once

#include <vector>

#include "plan/layout/mode_tree.h"

namespace harrow::layout {

// Of all the largest invariant subtrees together. 0 if nothing is sliced.
double invariant_elements(const ModeTree& tree);

// By node. Prefers those that save the most work for their size, up to `most_elements` in all. A
// subtree that does not fit is computed in each slice, from those of its parts that do.
std::vector<bool> choose_kept(const ModeTree& tree, double most_elements);

}  // namespace harrow::layout
