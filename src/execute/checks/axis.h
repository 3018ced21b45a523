// Matrices that act on one axis of a small tensor, and that are left on it when all others are
// summed.
#pragma once

#include <span>
#include <vector>

#include "execute/checks/small_tensor.h"

namespace harrow {

// One axis of a leaf. A *fibre* is the elements that differ along it alone.
struct Axis {
  std::uint64_t size = 0;
  std::uint64_t stride = 0;

  template <typename Visit>
  void for_each_fibre(std::uint64_t elements, Visit visit) const {
    for (std::uint64_t outer = 0; outer < elements; outer += size * stride) {
      for (std::uint64_t start = outer; start < outer + stride; ++start) visit(start);
    }
  }
};

Axis axis_of(const Network& network, const SmallTensor& tensor, IndexId wanted);

// Multiplies each fibre, as a row, by a row-major matrix.
void apply_matrix(std::span<const Complex> matrix, Axis axis, std::span<Complex> values);

// Sums left * conj(right) over all the other axes: the upper triangle of that matrix.
std::vector<Complex> overlap(std::span<const Complex> left, std::span<const Complex> right,
                             Axis axis);

}  // namespace harrow
