// Simulated annealing of a tree by rotations.
//
// A rotation turns two steps (A B) C into (A C) B or (B C) A. Only the one intermediate changes, so
// it is quick to judge, and any tree can be reached by a series of them.
//
// A rotation is judged by the ratio in which it changes the work of its own two steps, not of the
// whole tree. Cheap parts of the tree are thus kept as well ordered as dear ones.
#pragma once

#include <cstddef>

#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/tree.h"

namespace harrow::order {

struct Cooling {
  double temperature = 0;  // At the start. It falls to kCold, and the last iterations are at zero.
  std::size_t iterations = 0;  // Each tries one rotation at every step.
  double width_limit = 0;
};

// Once the effort runs out it only descends to the nearest minimum.
void anneal(Tree& tree, const Cooling& cooling, Random& random, Effort& effort);

// Also trades sliced indices, other than the first `fixed`, as the tree changes.
void anneal_with_slicing(Tree& tree, const Cooling& cooling, std::size_t fixed, Random& random,
                         Effort& effort);

}  // namespace harrow::order
