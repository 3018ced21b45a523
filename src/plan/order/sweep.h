// Sweeps, found from the graph alone: one boundary tensor absorbs a component from end to end.
//
// Kets are merged with their bras first. The first order is spectral, which has the right direction
// but may cut more than it must. A beam search restarted in the middle lets that front settle into
// a narrowest cut, and a second one carries the settled front back to the start.
#pragma once

#include <vector>

#include "plan/order/effort.h"
#include "plan/order/graph.h"
#include "plan/order/random.h"
#include "plan/order/simplify.h"

namespace harrow::order {

class Sweep {
 public:
  Sweep(const Graph& graph, Random& random, Effort& effort);

  // Searches again in both directions, and keeps each stretch that came out cheaper.
  void improve(std::size_t beam_states, Random& random, Effort& effort);

  SsaPath path() const;

 private:
  const Simplified merged_;
  const Graph& graph_;           // Its core.
  std::vector<Tensors> orders_;  // By component.
};

}  // namespace harrow::order
