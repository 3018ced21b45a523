// The factors by which the steps of a run can enlarge the 2-norm of any tensor.
#pragma once

#include <mutex>

#include "tensor/run.h"

namespace harrow {

class Growth {
 public:
  // The shape must outlive it.
  explicit Growth(const RunShape& shape) : shape_(shape) {}

  // The product of the largest singular values of the steps from `first` to `end`, to some percent.
  // It takes all the run's operands.
  double log2(std::size_t first, std::size_t end, std::span<const Part> operands) const;

  // A figure is kept while its operand lies in the same place. Call this once they have changed.
  void forget();

 private:
  struct Step {
    Modes batch;
    const std::byte* operand = nullptr;
    double log2 = 0;
  };

  const RunShape& shape_;
  mutable std::mutex mutex_;
  mutable std::vector<Step> steps_;  // Guarded by the mutex, and empty until it is needed.
};

}  // namespace harrow
