// Takes the steps that no order would regret, so that the search has fewer tensors to arrange.
//
// Merging a ket with its bra is not one of them: with bonds of 3 it more than doubles the work.
// Sweeps are found on merged twins (twins.h), and annealing parts them again where that pays.
#pragma once

#include "plan/order/path.h"

namespace harrow::order {

// What is left of a graph after some steps.
class Simplified {
 public:
  Simplified(const Graph& graph, const PathBuilder& steps);

  const Graph& core() const { return core_; }

  std::size_t steps() const { return steps_.size(); }

  // A path over the original tensors, from one over the core.
  SsaPath expand(const SsaPath& core_path) const;

 private:
  SsaPath steps_;
  Tensors origins_;  // By tensor of the core: its number after the steps.
  Graph core_;
};

// Takes each cheap step whose result is no larger than an operand: this absorbs vectors, matrices
// and repeated gates.
Simplified simplify(const Graph& graph);

// Joins each of `hubs` with all its neighbours, if those touch each other and the result is small.
// A backward sweep can then absorb them apart: see backward/factoring.h.
Simplified join_around(const Graph& graph, const Tensors& hubs);

}  // namespace harrow::order
