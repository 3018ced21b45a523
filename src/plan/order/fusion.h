// Groups the small tensors of a sweep anew, so that few steps sum many indices.
//
// In a circuit of diagonal gates (network/diagonals.h), a step costs as much as the qubits that it
// changes, and those that only control it are nearly free. So one 2 x 2 step can take a qubit
// through several gates, as long as each partner stands waiting at its own end of the gate:
//
//      a ----o---------------      One step takes b through U, V and W. Its operand has a matrix
//            |                     for each value of a and c.
//      b --U-o-V-o-W-o-
//                |   |
//      c --------o   d, which has not come so far
//
// Annealing cannot find that, since it moves one tensor at a time. Here each step sums a few of the
// running tensor's indices, and then every new index that it can sum without widening the tensor.
// The step that sums the most for its cost is taken. Nothing here knows of qubits, or of time.
//
// A fused step ties several qubits together, so the steps that depend on a qubit spread twice as
// fast as its gates do. A gang must exchange its tensor when no step can do without the indices
// that tell its members apart. So if the tensor needs a gang, a few indices are *spared*: none of
// them is summed until no other step is left. The layout then finds those long stretches
// (layout/reorder.h).
#pragma once

#include "plan/order/effort.h"
#include "plan/order/graph.h"
#include "plan/order/random.h"

namespace harrow::order {

// Whether enough indices are on more than two tensors for that to gain.
bool is_worth_fusing(const Graph& graph);

// Changes only the steps in which a large tensor absorbs a small one. It spares the indices
// beyond `local_width`.
SsaPath fused_path(const Graph& graph, const SsaPath& path, double local_width, Random& random,
                   Effort& effort);

}  // namespace harrow::order
