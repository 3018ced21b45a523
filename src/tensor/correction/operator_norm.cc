#include "tensor/correction/operator_norm.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace harrow {

// By Gershgorin's theorem, for the Gram matrix of the shorter side. An entry of that is off by at
// most 2 (length + 2) u times the largest one on its diagonal, and a row has `count` entries.
double operator_norm_bound(std::span<const Complex> matrix, std::size_t columns) {
  const std::size_t rows = matrix.size() / columns;
  const bool by_rows = rows <= columns;
  const std::size_t count = by_rows ? rows : columns, length = by_rows ? columns : rows;
  const std::size_t between = by_rows ? columns : 1, along = by_rows ? 1 : columns;
  std::vector<double> sums(count);
  for (std::size_t a = 0; a < count; ++a) {
    for (std::size_t b = 0; b <= a; ++b) {
      double real = 0, imaginary = 0;
      for (std::size_t k = 0; k < length; ++k) {
        const Complex x = matrix[a * between + k * along], y = matrix[b * between + k * along];
        real += x.real() * y.real() + x.imag() * y.imag();
        imaginary += x.imag() * y.real() - x.real() * y.imag();
      }
      const double size = std::abs(real) + std::abs(imaginary);
      sums[a] += size;
      if (b < a) sums[b] += size;
    }
  }
  return std::sqrt(std::ranges::max(sums)) * (1 + 0x1p-32) + 0x1p-500;
}

}  // namespace harrow
