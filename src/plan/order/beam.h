// Beam search for the rest of a sweep: the order in which one boundary tensor absorbs the others.
//
// Among orders of the same work it prefers those that use the boundary's newest legs first. So a
// sweep of a lattice turns at the end of a row, and the far side's block modes last for two.
#pragma once

#include <cstddef>

#include "plan/order/arrangement.h"
#include "plan/order/effort.h"
#include "plan/order/shortcuts.h"

namespace harrow::order {

struct BeamSettings {
  std::size_t kept = 0;    // Tensors at the start of the order that stay in place.
  std::size_t states = 1;  // The beam's width.
  double horizon = 0;      // See kBeamHorizon.
  Room room;
};

// The first `settings.kept` tensors of `order`, and then those that should follow. It ends early if
// the effort runs out, or if the boundary becomes hopelessly wide.
Tensors beam_search(const Graph& graph, const Shortcuts& shortcuts, const Tensors& order,
                    const BeamSettings& settings, Effort& effort);

}  // namespace harrow::order
