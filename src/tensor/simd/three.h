// When a pass makes a complex product from three real multiplications, and not from four.
//
//   (a + bi)(c + di) = (d(a - b) + a(c - d)) + (d(a - b) + b(c + d))i,
//
// where a + bi is from the running tensor, and c + di from the operand. That saves a quarter of the
// arithmetic. Three things keep it from costing digits:
//
// - The operand must be *well mixed*, much as in product.h. In each column the smaller parts add up
//   to an eighth of the larger, and in the average column to more than any one number. Otherwise a
//   part may be small by its nature, and only four multiplications would keep its digits.
// - If c - d and c + d were rounded separately, the step would add a trace of the tensor's
//   conjugate, which does not cancel where the tensor does. So the smaller of c and d is rounded
//   first, by less than the last place of their sum, such that both are exact.
// - That rounding is random, with a seed for each step. If a gate or a site tensor were rounded
//   in the same way each time that it recurs, the errors would add up.
//
#pragma once

#include "tensor/matrix_product.h"
#include "tensor/modes.h"
#include "tensor/tunables.h"

namespace harrow {

// Whether a step is large enough to gain, if its operand turns out to be well mixed. `inner` is the
// length of the sums that the kernel makes at once.
constexpr bool three_would_pay(const ProductShape& shape) {
  return !is_real(shape.element) && shape.rows >= kLeastRowsForThree &&
         shape.columns >= kLeastColumnsForThree && shape.inner >= kLeastRowTermsForThree &&
         shape.inner <= kMostRowTermsForThree;
}

// No two steps of a plan have the same modes, so these give each a seed, and the same in every run.
inline std::uint64_t rounding_seed(const Modes& operand) {
  std::uint64_t seed = 0;
  for (const Mode mode : operand) {
    seed = (seed + mode.id + 1) * 0x9e3779b97f4a7c15;
    seed ^= seed >> 32;
  }
  return seed;
}

// A packed complex matrix may be followed by its d, the factors that both parts of a sum share.
constexpr Bytes room_for_matrix(ElementType type, std::uint64_t elements) {
  return elements * (size_of(type) + (is_real(type) ? 0 : size_of(type) / 2));
}

}  // namespace harrow
