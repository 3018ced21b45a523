// Sweeps, found from the graph alone: one boundary tensor absorbs a component from end to end.
//
// Kets are merged with their bras first. The first order is breadth first from a far corner, which
// has the right direction but a slanting front. So a narrowest cut is found near its middle, and a
// beam search carries that front out to both ends.
#pragma once

#include <vector>

#include "plan/order/effort.h"
#include "plan/order/graph.h"
#include "plan/order/random.h"
#include "plan/order/simplify.h"

namespace harrow::order {

class Sweep {
 public:
  Sweep(const Graph& graph, Random& random);

  // Searches again in both directions, and keeps each stretch that came out cheaper.
  void improve(std::size_t beam_states, Random& random, Effort& effort);

  SsaPath path() const;

 private:
  const Simplified merged_;
  const Graph& graph_;           // Its core.
  std::vector<Tensors> orders_;  // By component.
};

}  // namespace harrow::order
