// Sweeps, found from the graph alone: one boundary tensor absorbs a component from end to end.
//
// The first order is breadth first from a far corner, which has the right direction but a ragged
// front. A beam search restarted in the middle lets that front settle into a narrowest cut, and a
// second one carries the settled front back to the start.
#pragma once

#include <vector>

#include "plan/order/effort.h"
#include "plan/order/graph.h"
#include "plan/order/random.h"

namespace harrow::order {

class Sweep {
 public:
  Sweep(const Graph& graph, Random& random);

  // Searches again in both directions, and keeps each stretch that came out cheaper.
  void improve(std::size_t beam_states, Random& random, Effort& effort);

  SsaPath path() const;

 private:
  const Graph& graph_;
  std::vector<Tensors> orders_;  // By component.
};

}  // namespace harrow::order
