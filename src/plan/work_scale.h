// Measures progress by predicted time instead of by steps, which differ in cost by many orders of
// magnitude. The unit of *work* is one whole run of the job: its invariant operations once, and the
// others for every slice.
#pragma once

#include "plan/plan.h"

namespace harrow {

class WorkScale {
 public:
  // The plan must outlive it.
  explicit WorkScale(const Plan& plan);

  // Of the operations [begin, end), each done once, or for one slice.
  double of(std::size_t begin, std::size_t end) const;

  // Steps of the tree in those operations.
  std::uint64_t steps(std::size_t begin, std::size_t end) const;

  double invariant() const { return invariant_seconds_ / total_seconds_; }
  double slice() const { return slice_seconds_ / total_seconds_; }

 private:
  struct Sums {
    double seconds = 0;
    std::uint64_t steps = 0;

    void add(const Operation& operation);
  };

  Sums before(std::size_t operation) const;

  const Program& program_;
  // Before evenly spaced operations. A member asks many times a second, and a program can have
  // 100,000 operations.
  std::vector<Sums> milestones_;
  double invariant_seconds_;
  double slice_seconds_;
  double total_seconds_;
};

}  // namespace harrow
