// Orders a component along its longest axis, with a front that is flat on any lattice.
//
// Breadth-first distances follow the lattice's own directions, and so give a slanting front. Used
// as the sources of an electric network whose conductances are the indices' widths, they give a
// potential that does not: this is one step of inverse iteration towards the Fiedler vector.
#pragma once

#include "plan/order/effort.h"
#include "plan/order/graph.h"

namespace harrow::order {

// `order` is a whole component, roughly from one end to the other.
Tensors straighten(const Graph& graph, Tensors order, Effort& effort);

}  // namespace harrow::order
