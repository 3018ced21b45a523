// Finds the ket and the bra of each site of a two-layer network, from the graph alone.
//
// Two neighbours are twins if the layers run side by side around them: every other neighbour of one
// is next to a neighbour of the other. An ordinary bond fails this in its own direction:
//
//      A ---- B ---- C ---- D        B and B* are twins: A is next to A*, and C to C*.
//      |      |      |      |        B and C are not: A is next to none of C's other neighbours.
//      A* --- B* --- C* --- D*
#pragma once

#include "plan/order/simplify.h"

namespace harrow::order {

// Merges nothing unless most tensors have a twin.
Simplified merge_twins(const Graph& graph);

// Where `path`, which begins with the merging of so many `pairs`, takes in a merged pair, the new
// path takes in first one twin and then the other.
SsaPath part_twins(SsaPath path, std::size_t pairs);

}  // namespace harrow::order
