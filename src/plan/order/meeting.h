// Makes the step in which two sweeps meet need less memory.
//
// That step holds two large tensors at once, and so decides how many nodes the whole job needs.
// Annealing sees only its work, and leaves the small tensors around it wherever that is least. Here
// they are moved by the score of the whole tree, which also counts the nodes.
#pragma once

#include "plan/order/effort.h"
#include "plan/order/tree.h"

namespace harrow::order {

// Leaves the tree as it is unless it is long, and its score improves.
void lighten_meeting(Tree& tree, Effort& effort);

}  // namespace harrow::order
