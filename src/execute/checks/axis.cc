#include "execute/checks/axis.h"

#include <algorithm>

namespace harrow {

Axis axis_of(const Network& network, const SmallTensor& tensor, IndexId wanted) {
  Axis axis{.size = network.sizes[wanted]};
  for (IndexId index : tensor.axes) {
    axis.stride = index == wanted ? 1 : axis.stride * network.sizes[index];
  }
  return axis;
}

void apply_matrix(std::span<const Complex> matrix, Axis axis, std::span<Complex> values) {
  std::vector<Complex> fibre(axis.size);
  axis.for_each_fibre(values.size(), [&](std::uint64_t start) {
    std::ranges::fill(fibre, 0);
    for (std::uint64_t row = 0; row < axis.size; ++row) {
      const Complex value = values[start + row * axis.stride];
      for (std::uint64_t i = 0; i < axis.size; ++i) {
        fibre[i] += times(value, matrix[row * axis.size + i]);
      }
    }
    for (std::uint64_t i = 0; i < axis.size; ++i) values[start + i * axis.stride] = fibre[i];
  });
}

std::vector<Complex> overlap(std::span<const Complex> left, std::span<const Complex> right,
                             Axis axis) {
  std::vector<Complex> sums(axis.size * axis.size);
  axis.for_each_fibre(left.size(), [&](std::uint64_t start) {
    for (std::uint64_t row = 0; row < axis.size; ++row) {
      const Complex value = left[start + row * axis.stride];
      for (std::uint64_t i = row; i < axis.size; ++i) {
        sums[row * axis.size + i] += times(value, std::conj(right[start + i * axis.stride]));
      }
    }
  });
  return sums;
}

}  // namespace harrow
