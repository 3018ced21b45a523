// The product of two matrices. One source serves every element type and instruction set.
//
// A complex product takes four real multiplications, or three:
//   (a + bi)(c + di) = (d(a - b) + a(c - d)) + (d(a - b) + b(c + d))i.
// Three are faster, but each part of the result then has the rounding errors of the larger one, and
// a small d beside a large c loses its digits in c - d. So three are used only where the numbers
// show that no part is small by its nature: where every row of the left factor and every column of
// the right is *well mixed*. That means that the smaller parts of its numbers add up to at least an
// eighth of what the larger parts do, and to more than any one number. Matrices that are nearly
// real, nearly imaginary, a patchwork of the two, nearly diagonal or sparse all fail this.
//
// Why that suffices: with three multiplications, a term adds about |a + bi||c + di| roundings to
// either part of the sum. With four it adds at least |a + bi| min(|c|, |d|), and likewise with the
// factors exchanged. So over a well-mixed column the two differ by a small factor, unless the row
// is large only where both it and the column are lopsided.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "tensor/dither.h"
#include "tensor/scaling.h"

namespace harrow {

// sum[rows, columns] = sum_scale * sum +
//     scale * (left_scale * left[rows, inner]) * (right_scale * right[inner, columns]).
// All are dense and row-major. With a sum_scale of 0, `sum` is not read.
struct MatrixProduct {
  const void* left = nullptr;
  const void* right = nullptr;
  void* sum = nullptr;
  std::uint64_t rows = 0, inner = 0, columns = 0;
  double left_scale = 1, right_scale = 1, scale = 1, sum_scale = 0;
  Dither dither = {};
  std::uint64_t first_row = 0;         // If it is a part of a larger product.
  std::uint64_t row_length = columns;  // Of `right` and `sum`, if they have further columns.
  std::uint64_t left_length = inner;   // Likewise of `left`.
};

// Rows are multiplied so many at a time. Cutting a product at multiples of this changes no bit.
inline constexpr std::size_t kPatchRows = 6;

// Each thread that multiplies keeps this much outside the pool, for its packed operands.
inline constexpr Bytes kPackingBytesPerThread = 640 * KiB;

// Returns the extent of the sum. Measuring it never raises the underflow flag.
Extent multiply_matrices(ElementType type, const MatrixProduct& product);

}  // namespace harrow
