// An underflow that is far below the last place of its own tensor costs a proved norm nothing:
// see "Underflow" in docs/proof-for-norms.md. A state whose forbidden entries are rounding noise
// has such underflows in every run, since twenty factors of 1e-17 are beyond the doubles.
#pragma once

#include <cstdint>
#include <span>

#include "tensor/magnitude.h"

namespace harrow {

// Follows the steps of one pass, or one product that joins a sum.
class UnderflowReach {
 public:
  explicit UnderflowReach(std::span<const Part> input);

  // No sum of the step has more terms than the operand has `elements`.
  void multiply_by(const Magnitude& operand, std::uint64_t elements);
  void add_to(const Magnitude& sum);

  // Clears the note of an underflow, if these steps alone have caused it and it is harmless.
  void forgive(Magnitude& output) const;

 private:
  double log2_;  // No number of these steps, and no unit that one is stored in, is far above it.
  bool was_lost_ = false;  // Something had underflowed before them.
};

}  // namespace harrow
