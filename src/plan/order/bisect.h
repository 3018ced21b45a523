// Orders by recursive bisection: the last step joins the two sides of a narrow cut, and so on down.
//
// Each cut is grown from a random tensor and refined by Fiduccia and Mattheyses' passes. Annealing
// repairs the details, so what matters is that the top cuts are good and differ from call to call.
// METIS is not used because it takes over SIGTERM while it runs
// (journal/decisions/order-search.md).
#pragma once

#include "plan/order/effort.h"
#include "plan/order/graph.h"
#include "plan/order/random.h"

namespace harrow::order {

// The tensors in `last` take no part, and are joined to the result at the end.
SsaPath bisection_path(const Graph& graph, Random& random, Effort& effort,
                       const Tensors& last = {});

}  // namespace harrow::order
