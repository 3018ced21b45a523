// Estimates how the kernels will cut a phase into passes, quickly enough for the search for phases.
// The true cuts are those of tensor/passes/pass_plan.h, which needs the layouts.
#pragma once

#include <span>
#include <vector>

#include "plan/layout/stem.h"

namespace harrow::layout {

class PassEstimate {
 public:
  // `sizes` are as from sizes_along(), and must outlive it.
  PassEstimate(std::span<const StemStep> steps, std::span<const double> sizes);

  void begin_phase(std::uint32_t place);

  // The elements that the phase writes and reads again between its passes, if it ends there.
  double moved_within(std::uint32_t end);

 private:
  std::span<const double> sizes_;
  std::vector<std::uint32_t> reach_;  // By step: where the longest pass from it ends.
  std::uint32_t begin_ = 0;
  std::vector<double> moved_;  // By place from `begin_` on, as far as has been asked.
};

}  // namespace harrow::layout
