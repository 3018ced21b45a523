// Chooses which indices of a given tree to slice, one prime factor at a time.
#pragma once

#include <cstddef>

#include "plan/order/random.h"
#include "plan/order/tree.h"

namespace harrow::order {

// Slices what shrinks the largest tensors most for the least extra work. False if no tensor has
// anything left to slice, or if the slices would be too many.
bool slice_further(Tree& tree, Random& random);

// Slices until no tensor is wider than `width`. False if that cannot be done.
bool slice_to_width(Tree& tree, double width, Random& random);

// Slices until there are `count` slices, or as many as the indices allow. As a last resort it takes
// indices that are on no tensor of the tree, because their leaf sums them.
void slice_to_count(Tree& tree, double count, Random& random);

// What a trade must leave as it is.
struct TradeTerms {
  std::size_t fixed = 0;  // Sliced indices at the start of the slicing.
  double width = 0;
  double least_slices = 1;
};

// Gives up one sliced index, and slices whatever then meets the terms. Undoes that if it is slower.
void trade_slice(Tree& tree, const TradeTerms& terms, Random& random);

}  // namespace harrow::order
