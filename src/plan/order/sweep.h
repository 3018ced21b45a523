// Sweeps, found from the graph alone: one boundary tensor absorbs a component from end to end.
//
// Kets are merged with their bras first. The first order is breadth first from a far corner, which
// has the right direction but a slanting front. So a narrowest cut is found near its middle, and a
// beam search carries that front out to both ends.
#pragma once

#include <vector>

#include "plan/order/beam.h"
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
  std::size_t dearest_place() const;
  Tensors redrawn(std::size_t begin, std::size_t end, Random& random, Effort& effort) const;
  void search_from_a_cut(Tensors order, std::size_t begin, std::size_t end, BeamSettings settings, Effort& effort);
  void search_onwards(Tensors& order, const BeamSettings& settings, Effort& effort) const;

  const Simplified merged_;
  const Graph closed_;  // Its core, with the outputs.
  const Shortcuts shortcuts_;
  Tensors order_;
  std::vector<float> promise_;  // By tensor: falls whenever a search near it fails.
  bool searched_ = false;
};

}  // namespace harrow::order
