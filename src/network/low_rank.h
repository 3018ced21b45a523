// Writes a small matrix as a product through fewer terms, if that is no more than a rounding.
//
// This is not a truncation by singular values, which would drop the 1e-20 of diag(1, 1e-20). Each
// entry is judged by its own size, however small, and a zero must be a sum of zeros.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/units.h"

namespace harrow {

struct Factors {
  std::size_t rank = 0;
  std::vector<Complex> left;   // rows x rank.
  std::vector<Complex> right;  // rank x columns: some of the matrix's own rows.
  // The most by which an entry of the product is off, over the sum of its terms' moduli.
  double change = 0;
};

// `matrix` is row-major. The rank is at most half of the shorter side, and the change at most
// `most_change`, which may be 0.
std::optional<Factors> factor_low_rank(std::span<const Complex> matrix, std::size_t rows,
                                       double most_change);

}  // namespace harrow
