// Takes the steps that no order would regret, so that the search has fewer tensors to arrange.
//
// Merging a ket with its bra is not one of them: with bonds of 3 it more than doubles the work.
// Annealing makes that merge where it pays.
#pragma once

#include "plan/order/graph.h"

namespace harrow::order {

struct Simplified {
  Graph core;
  SsaPath steps;    // Over the original tensors.
  Tensors origins;  // By tensor of the core: its number after `steps`.

  // A path over the original tensors, from one over the core.
  SsaPath expand(const SsaPath& core_path) const;
};

// Takes each cheap step whose result is no larger than an operand: this absorbs vectors, matrices
// and repeated gates.
Simplified simplify(const Graph& graph);

}  // namespace harrow::order
