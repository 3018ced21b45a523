#include "execute/krylov/skew.h"

namespace harrow::krylov {

std::vector<Complex> Skew::corrected(std::span<const Complex> overlaps) const {
  const auto size = static_cast<std::uint32_t>(overlaps.size());
  std::vector<Complex> multiples(overlaps.begin(), overlaps.end());
  const Matrix excess = matrix.part(0, 0, size, size) * Matrix{size, 1, multiples};
  for (std::uint32_t i = 0; i < size; ++i) multiples[i] -= excess(i, 0);
  return multiples;
}

void Skew::add(std::span<const Complex> overlaps) {
  const auto size = static_cast<std::uint32_t>(overlaps.size());
  Matrix grown{size + 1, size + 1};
  grown.put(0, 0, matrix.part(0, 0, size, size));
  for (std::uint32_t i = 0; i < size; ++i) grown(size, i) = std::conj(grown(i, size) = overlaps[i]);
  matrix = std::move(grown);
}

void Skew::rotate(const Rotation& rotation) {
  if (rotation.matrix.rows == 0) return;
  Matrix whole{matrix.rows, rotation.first + rotation.matrix.columns + 1};
  whole.put(0, 0, Matrix::identity(rotation.first));
  whole.put(rotation.first, rotation.first, rotation.matrix);
  whole(whole.rows - 1, whole.columns - 1) = 1;
  Matrix adjoint{whole.columns, whole.rows};
  for (std::uint32_t j = 0; j < whole.columns; ++j) {
    for (std::uint32_t i = 0; i < whole.rows; ++i) adjoint(j, i) = std::conj(whole(i, j));
  }
  matrix = adjoint * (matrix * whole);
}

}  // namespace harrow::krylov
