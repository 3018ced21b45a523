// The local part of a fat step.
#pragma once

#include <cstdint>

#include "tensor/magnitude.h"
#include "tensor/workers.h"

namespace harrow {

struct ProductShape {
  std::uint64_t batch = 1, rows = 1, inner = 1, columns = 1;
};

// What BLAS may touch outside the pool for each compute thread, whatever the shapes. Measured:
// 1.7 MiB with AVX-512 and 2.3 MiB with AVX2. Runs do not use BLAS.
inline constexpr Bytes kBlasBytesPerThread = 2560 * KiB;

// sum[batch, rows, columns] += left[batch, rows, inner] * right[batch, inner, columns].
// A sum whose magnitude is Magnitude{} counts as zero, and its elements are not read.
void add_product(const ProductShape& shape, const Part& left, const Part& right, Part& sum,
                 Workers& workers);

}  // namespace harrow
