// Small matrices and their Schur forms, by LAPACK. A real matrix is kept as complex numbers too,
// and gets a real form, in which a conjugate pair shares a block of two rows.
#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace harrow::krylov {

struct Matrix {
  std::uint32_t rows = 0, columns = 0;
  std::vector<Complex> entries = std::vector<Complex>(std::size_t{rows} * columns);  // By column.

  static Matrix identity(std::uint32_t size);

  Complex& operator()(std::size_t row, std::size_t column) { return entries[column * rows + row]; }
  Complex operator()(std::size_t row, std::size_t column) const {
    return entries[column * rows + row];
  }

  // So many rows and columns, from that entry on.
  Matrix part(std::uint32_t row, std::uint32_t column, std::uint32_t height,
              std::uint32_t width) const;
  void put(std::uint32_t row, std::uint32_t column, const Matrix& part);
};

Matrix operator*(const Matrix& left, const Matrix& right);

// matrix * vectors = vectors * triangle, with orthonormal vectors.
struct Schur {
  Schur(Matrix matrix, bool is_real);

  // Moves the chosen eigenvalues, with their conjugates, to the front. Returns how many leading
  // vectors then span their invariant subspace. Where two are too close to swap, it may hold the
  // other one.
  std::uint32_t bring_forward(const std::vector<std::uint32_t>& chosen);

  // The other eigenvalue of its block, or else itself.
  std::uint32_t partner(std::uint32_t place) const;

  bool is_real;
  Matrix triangle, vectors;
  std::vector<Complex> values;  // Along the diagonal.
};

}  // namespace harrow::krylov
