// The local part of a fat step.
#pragma once

#include <cstdint>

#include "tensor/magnitude.h"
#include "tensor/workers.h"

namespace harrow {

struct ProductShape {
  std::uint64_t batch = 1, rows = 1, inner = 1, columns = 1;
};

// sum[batch, rows, columns] += left[batch, rows, inner] * right[batch, inner, columns].
// A sum whose magnitude is Magnitude{} counts as zero, and its elements are not read.
void add_product(const ProductShape& shape, const Part& left, const Part& right, Part& sum,
                 Workers& workers);

}  // namespace harrow
