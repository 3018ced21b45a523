// The proof's own small linear algebra. It shares nothing with the kernels whose error it bounds.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "tensor/workers.h"

namespace harrow::proof {

// Row-major. A tensor is a matrix whose rows are its leading axes.
struct Matrix {
  Matrix() = default;
  Matrix(std::size_t rows, std::size_t columns)
      : rows(rows), columns(columns), entries(rows * columns) {}

  std::span<double> row(std::size_t i) { return {entries.data() + i * columns, columns}; }
  // The same entries, in so many rows.
  Matrix& with_rows(std::size_t count);

  std::size_t rows = 0, columns = 0;
  std::vector<double> entries;
};

// No less than the Frobenius norm, for entries below 2^400.
double norm_above(std::span<const double> entries);

// Multiplies by a power of two such that `size` would lie in [1, 2), and returns its inverse's
// exponent.
int scale_down(std::span<double> entries, double size);

// Axis i of the result is axis order[i] of the given tensor.
std::vector<double> permuted(std::span<const double> entries, const std::vector<std::size_t>& shape,
                             const std::vector<std::size_t>& order);
Matrix transposed(const Matrix& matrix);

// Each entry is one plain sum, so the threads change no bit.
Matrix product(const Matrix& left, const Matrix& right, Workers& workers);
// No less than the Frobenius norm of that product's rounding error.
double error_of_product(const Matrix& left, const Matrix& right);

// Nearly orthonormal rows with about the same span. Nothing may rest on how well it succeeds.
Matrix orthonormal_rows(Matrix rows);

// No less than the largest singular value of the matrix of the entries' sizes.
double operator_norm_of_sizes(const Matrix& matrix);

}  // namespace harrow::proof
