// The narrowest boundary between two ends of a sweep, by maximum flow.
//
// A beam search improves a front only by moves that soon pay. On lattices like the honeycomb, a
// slanting front must get worse for a whole row before it gets better, and stays as it is.
#pragma once

#include <cstddef>

#include "plan/order/effort.h"
#include "plan/order/graph.h"

namespace harrow::order {

// Of the tensors at places [begin, end) of `order`, moves those before the cut ahead of the others.
// Returns the place of the cut.
std::size_t move_to_narrowest_cut(const Graph& graph, Tensors& order, std::size_t begin,
                                  std::size_t end, Effort& effort);

}  // namespace harrow::order
