#include "execute/checks/density.h"

#include <cmath>

#include "execute/checks/small_tensor.h"
#include "execute/checks/tunables.h"

namespace harrow {

Density Density::white(std::size_t size) {
  Density result{size, std::vector<Complex>(size * size)};
  for (std::size_t i = 0; i < size; ++i) result.values[i * size + i] = 1.0 / size;
  return result;
}

Density Density::on_axis(std::span<const Complex> weighted, std::span<const Complex> tensor,
                         Axis axis) {
  Density result{axis.size, overlap(weighted, tensor, axis)};
  for (std::size_t row = 0; row < axis.size; ++row) {
    result.values[row * axis.size + row].imag(0);
    for (std::size_t i = 0; i < row; ++i) {
      result.values[row * axis.size + i] = conj(result.at(i, row));
    }
  }
  result.level();
  return result;
}

double Density::trace() const {
  double sum = 0;
  for (std::size_t i = 0; i < size; ++i) sum += at(i, i).real();
  return sum;
}

void Density::level() {
  const double sum = trace();
  if (!(sum > 0)) return;
  for (Complex& value : values) value /= sum;
}

Density Density::conjugate() const {
  Density result = *this;
  for (Complex& value : result.values) value = conj(value);
  return result;
}

// By Cholesky's method: `far` is lower triangular, and `near` is the transpose of its inverse.
std::optional<Gauge> whitening(const Density& density) {
  const std::size_t size = density.size;
  std::vector<Complex> far(size * size), near(size * size);
  for (std::size_t row = 0; row < size; ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      Complex rest = density.at(row, column) * double(size);
      for (std::size_t k = 0; k < column; ++k) {
        rest -= times(far[row * size + k], conj(far[column * size + k]));
      }
      if (column == row && !(rest.real() > kUnusedWeight)) return std::nullopt;
      far[row * size + column] =
          column == row ? std::sqrt(rest.real()) : rest / far[column * size + column].real();
    }
    for (std::size_t column = 0; column <= row; ++column) {
      Complex rest = column == row;
      for (std::size_t k = column; k < row; ++k) {
        rest -= times(far[row * size + k], near[column * size + k]);
      }
      near[column * size + row] = rest / far[row * size + row].real();
    }
  }
  return Gauge{std::move(near), std::move(far)};
}

}  // namespace harrow
