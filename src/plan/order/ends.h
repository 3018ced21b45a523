// Searches again for the two ends of a long tree.
//
// Near an end of a strip, several rows are cheaper as two narrow halves that meet in one fat step
// than row by row: they take fewer flops, and the wide tensor is sent once and not for each row. No
// rotation leads from one to the other, but bisecting that end alone finds it at once.
#pragma once

#include <optional>

#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/tree.h"

namespace harrow::order {

// A path with other ends, if those spare much of the tree's cost. The tree must be as it was built
// from its path, and not sliced.
std::optional<SsaPath> with_better_ends(const Tree& tree, Random& random, Effort& effort);

}  // namespace harrow::order
