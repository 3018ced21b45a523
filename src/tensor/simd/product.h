// The product of two complex matrices, in three real multiplications for each complex one:
//   (a + bi)(c + di) = (d(a - b) + a(c - d)) + (d(a - b) + b(c + d))i.
// This is the form that runs use (simd.h), so the two round alike. One source serves every
// instruction set, and the best is chosen at run time.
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
