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

// By index. A bond that alone holds two parts together counts too, so these may be the only way on.
using Shortcuts = std::vector<bool>;

Shortcuts find_shortcuts(const Graph& graph);

}  // namespace harrow::order
