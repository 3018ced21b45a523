// Whether consecutive steps fit one tile, and so can share a pass over memory. From sizes alone.
#pragma once

#include "base/small_vector.h"
#include "tensor/modes.h"

namespace harrow {

class TileFit {
 public:
  // A pass with no steps yet, over a tensor with these modes.
  explicit TileFit(const Modes& input);

  // Adds the step, whether or not it fits. Copy the object to try one.
  void add(const Modes& operand, const Modes& summed);

  // Whether the steps so far make one pass. Once false, it stays false.
  bool fits() const;

  std::uint64_t rows() const { return rows_; }  // The largest that the tile becomes.
  std::uint64_t spectators() const { return spectators_; }
  std::uint64_t operand_elements() const { return operand_elements_; }

 private:
  using SmallModes = SmallVector<Mode, 40>;

  SmallModes untouched_, touched_;
  std::uint64_t spectators_ = 1, touched_elements_ = 1, rows_ = 1, operand_elements_ = 0;
  std::uint64_t longest_extent_ = 1;  // Of the terms or the columns of any step.
  std::size_t steps_ = 0;
};

// The share of the SIMD lanes that this many elements keep busy.
double lane_use(std::uint64_t elements, std::uint64_t lanes);

}  // namespace harrow
