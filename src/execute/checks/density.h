// Density matrices on one index, and the little linear algebra that the symmetry search needs.
#pragma once

#include <optional>

#include "execute/checks/axis.h"

namespace harrow {

// Row-major, Hermitian, with no negative eigenvalue and a trace of 1 (unless it is all zero).
struct Density {
  static Density white(std::size_t size);

  // What is left on `axis` of a tensor times its conjugate. `weighted` is the tensor, with any
  // densities applied to its other axes.
  static Density on_axis(std::span<const Complex> weighted, std::span<const Complex> tensor,
                         Axis axis);

  Complex at(std::size_t row, std::size_t column) const { return values[row * size + column]; }
  double trace() const;

  // Restores the trace of 1.
  void level();

  Density conjugate() const;

  std::size_t size = 0;
  std::vector<Complex> values;
};

// A change of basis on a bond: the matrices to apply at its two ends.
struct Gauge {
  std::vector<Complex> near, far;
};

// The gauge that makes a density at the near end white. There is none unless it has full rank.
std::optional<Gauge> whitening(const Density& density);

}  // namespace harrow
