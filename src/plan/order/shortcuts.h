// Indices that say nothing about which tensors lie near each other.
//
// In a lattice or a circuit every bond is on a short cycle. A bond that is on none joins distant
// places: a long-range coupling, or the open indices of two distant sites, which meet at the
// output. Distances that were measured through it would fold the network, and a front that followed
// it would start an island at its far end. An index on very many tensors misleads in the same way.
#pragma once

#include <vector>

#include "plan/order/graph.h"

namespace harrow::order {

// By index.
using Shortcuts = std::vector<bool>;

// A bond that alone holds two parts together is on no cycle either, and so is among them.
Shortcuts find_shortcuts(const Graph& graph);

// Leaves out as few as it takes for the other indices to hold each component together.
Shortcuts without_bridges(const Graph& graph, Shortcuts shortcuts);

}  // namespace harrow::order
