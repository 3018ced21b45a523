// The inner loop of tensor/expectation.h: a short sum of conj(left) * right.
#pragma once

#include <cstdint>
#include <span>

#include "base/element.h"

namespace harrow {

struct OverlapKernel {
  static constexpr std::size_t kMostStarts = 128;
  // That a term meets: its product's, 32 in one of four sums, and 5 to join those and their lanes.
  static constexpr int kMostRoundings = 38;

  // It takes `width` doubles from each start, which counts in doubles too.
  using Sum = Complex(const double* left, const double* right,
                      std::span<const std::uint16_t> starts);
  Sum* of_two = nullptr;
  Sum* of_one = nullptr;  // Only if `left` is `right`.
  std::size_t width = 0;
};

// The widest for elements that come in runs of so many consecutive doubles.
OverlapKernel overlap_kernel(ElementType type, std::size_t run);

}  // namespace harrow
