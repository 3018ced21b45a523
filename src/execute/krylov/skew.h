// How far a basis V is from orthonormal: E = V'V - 1, as measured while its vectors were made.
//
// Gram-Schmidt leaves E h in a vector whose overlaps were h, so E would grow at every step, and
// each vector would need a second pass. Subtracting (1 - E) h in place of h keeps E at a few
// roundings. Nothing rests on E being right, since what is left in each vector is measured again.
#pragma once

#include <span>

#include "execute/krylov/search.h"

namespace harrow::krylov {

struct Skew {
  std::vector<Complex> corrected(std::span<const Complex> overlaps) const;

  // Of the vector that follows so many, in place of any that were there.
  void add(std::span<const Complex> overlaps);

  void rotate(const Rotation& rotation);

  Matrix matrix;
};

}  // namespace harrow::krylov
