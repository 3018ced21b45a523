// The product of two complex matrices. One source serves every instruction set, and the best is
// chosen at run time.
//
// A complex product takes four real multiplications, or three:
//   (a + bi)(c + di) = (d(a - b) + a(c - d)) + (d(a - b) + b(c + d))i.
// Three are faster, but each part of the result then has the rounding errors of the larger one, and
// a small d beside a large c loses its digits in c - d. So three are used only where the numbers
// show that no part can be much smaller than another.
//
// Let x be the 2n absolute values of the real and imaginary parts in a row of the left factor, and
// y those in a column of the right. The *spread* of x is mean(x)^2 / mean(x^2): 1 if all are equal,
// at most 1/2 if the row is real, and near 0 if a few numbers dominate. It is the squared cosine of
// the angle between x and (1, ..., 1). So if both spreads are at least s > 1/2, then x . y is at
// least (2s - 1)|x||y|, however the numbers are paired. With four multiplications, the error bound
// of either part is proportional to such an x . y, and with three to at most 3|x||y|. Hence the
// bounds differ by a constant factor at worst, and the errors by about 1.4 for random numbers.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "tensor/scaling.h"

namespace harrow {

// sum[rows, columns] = scale * left[rows, inner] * right[inner, columns] + sum_scale * sum.
// All are dense and row-major. With a sum_scale of 0, `sum` is not read.
struct MatrixProduct {
  const Complex* left = nullptr;
  const Complex* right = nullptr;
  Complex* sum = nullptr;
  std::uint64_t rows = 0, inner = 0, columns = 0;
  double scale = 1, sum_scale = 0;
};

// Each thread that multiplies keeps this much outside the pool, for its packed operands.
inline constexpr Bytes kPackingBytesPerThread = 640 * KiB;

// Returns the extent of the sum. Measuring it never raises the underflow flag.
Extent multiply_matrices(const MatrixProduct& product);

}  // namespace harrow
