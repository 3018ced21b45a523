// A spectral drawing: coordinates in the plane for a part of a network, from its graph alone.
//
// The two slowest modes of diffusion on a rectangular patch of any lattice are cos(x) and cos(y),
// so they recover its rows and columns, whatever holes it has and wherever its exits are. They are
// found by letting two random vectors diffuse, with Chebyshev's acceleration.
#pragma once

#include <complex>
#include <vector>

#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/shortcuts.h"

namespace harrow::order {

using Point = std::complex<double>;

// By tensor. The points are centred, and spread equally in every direction.
std::vector<Point> draw(const Graph& graph, const Shortcuts& shortcuts, Random& random,
                        Effort& effort);

}  // namespace harrow::order
