// The local part of a fat step.
#pragma once

#include <cstdint>

#include "tensor/magnitude.h"
#include "tensor/workers.h"

namespace harrow {

// Work is counted in complex multiply-adds, and reported in real flops.
inline constexpr double kFlopsPerMultiplyAdd = 8;

// A wide term has 7 operations, or 8 in a check.
inline constexpr double kTimeOfWideTerm = 7.5;

// In a large product, against that of complex doubles.
constexpr double time_per_multiply_add(ElementType type) {
  return (is_real(type) ? 0.25 : 1) * (is_wide(type) ? kTimeOfWideTerm : 1);
}

struct ProductShape {
  std::uint64_t batch = 1, rows = 1, inner = 1, columns = 1;
  ElementType element = ElementType::kComplex128;

  double multiply_adds() const { return static_cast<double>(batch) * rows * inner * columns; }
};

// sum[batch, rows, columns] += left[batch, rows, inner] * right[batch, inner, columns].
// A sum whose magnitude is Magnitude{} counts as zero, and its elements are not read. Each product
// of one sum needs another DitherScope.
void add_product(const ProductShape& shape, const Part& left, const Part& right, Part& sum,
                 Workers& workers);

}  // namespace harrow
