// The two ways in which leaves are moved, to measure how much a network amplifies errors.
//
// A second run moves them by some units in the last place. But a real network has no use for its
// imaginary parts, so they can carry the change in the first run, at no cost. That is the *complex
// step*: each x becomes x + i h x, with a tiny random h. Products of two steps are too small to
// matter, so real parts are computed as before, and imaginary parts are their derivatives.
#pragma once

#include <cstdint>
#include <span>

#include "base/units.h"

namespace harrow {

// The same for the same place, whichever node loads it.
std::uint64_t seed_of(std::uint32_t leaf, std::uint64_t offset = 0, std::uint64_t block = 0);

// For a second run. It changes every later rounding too.
void perturb(std::span<Complex> values, std::uint64_t seed);

// For real values.
void take_complex_step(std::span<Complex> values, std::uint64_t seed);

// Reads the error from a result that is handed over a stretch at a time, all with one exponent.
class ComplexStepReader {
 public:
  // Leaves the values exactly real.
  void take(std::span<Complex> values);

  // What a second run would differ by, over the largest element. At most 1.
  double relative_error() const;

 private:
  double largest_real_ = 0;
  double largest_step_ = 0;
};

}  // namespace harrow
