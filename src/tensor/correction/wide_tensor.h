// A small complex tensor in wide numbers, with a proved limit on its distance from the exact one.
// It serves the operands of a corrected run, and the steps that are too small to be sampled.
#pragma once

#include <span>
#include <vector>

#include "tensor/dither.h"
#include "tensor/loops.h"
#include "tensor/run.h"
#include "tensor/wide/number.h"

namespace harrow {

struct WideTensor {
  // These two are exact.
  static WideTensor of(Modes modes, std::span<const Complex> elements);
  static WideTensor of(const Layout& layout, std::span<const Part> parts);

  // After one step, whose operand is a view of `operand` from the element `start` on.
  WideTensor absorbing(const WideTensor& operand, const RunStep& step,
                       std::uint64_t start = 0) const;
  WideTensor summed_over(const Modes& summed) const;
  // With fewer modes, it is the part that begins at the element `start`.
  WideTensor laid_out(const Modes& layout, std::uint64_t start = 0) const;

  // Rounds each number up or down, such that its mean is this one's, and gives the parts their new
  // extent. Returns the base 2 logarithm of half the largest gap between two such neighbours.
  double round_into(const Layout& layout, std::span<Part> parts, const Dither& coins) const;

  bool is_same_as(const WideTensor& other) const {
    return exp2 == other.exp2 && numbers == other.numbers;
  }
  double norm() const;  // No less than the Frobenius norm.

  Modes modes;
  std::vector<wide::Number> numbers;  // Two for each element. The largest is about 1, or 0.
  std::int64_t exp2 = 0;
  double error = 0;  // As a Frobenius norm, in the stored units. It is infinite after an underflow.
};

// What wide sums of so many complex terms err by, at most, for factors with Frobenius norms of 1.
// That is 32 times what wide/product.h states, which leaves room for the factors' low parts.
constexpr double wide_error(std::uint64_t terms) {
  return static_cast<double>(terms) * 0x1p-92;
}

}  // namespace harrow
