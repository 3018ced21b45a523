// Moves a tree's last step out to the end of its stem.
//
// Where the output is small, the root can be on any edge of the tree for the same flops. Two large
// halves that meet in the middle need twice the memory of one tensor that goes the whole way.
#pragma once

#include "plan/order/tree.h"

namespace harrow::order {

// Leaves the tree as it is unless its score improves.
void reroot(Tree& tree);

}  // namespace harrow::order
