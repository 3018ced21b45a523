// Orders the two ends of a sweep as the compact networks that they are.
//
// A row in the middle of a strip leaves no choice. The first few rows do: they are cheaper as two
// narrow halves, which one matrix product then joins.
//
//      +--------+--------+        In a strip of 12 sites, each half of 4 rows has 6 + 4 bonds.
//      |  left  | right  |        Joining them takes less than half the work of one more row, and
//      +-||||||-+-||||||-+        the four rows need no exchange of the wide tensor.
//        sweep from here on
//
// Rotations do not lead there from a sweep, and repairs go only to the dearest steps. So the steps
// at each end are cut out of the tree (hill.h), ordered by bisection and annealing, and put back if
// the score improves.
#pragma once

#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/tree.h"

namespace harrow::order {

// Leaves the tree as it is unless it is long. It must not be sliced.
void reorder_ends(Tree& tree, Random& random, Effort& effort);

}  // namespace harrow::order
