#include "plan/work_scale.h"

#include <algorithm>
#include <limits>

namespace harrow {
namespace {

constexpr std::size_t kOperationsPerMilestone = 256;

}  // namespace

void WorkScale::Sums::add(const Operation& operation) {
  seconds += operation.seconds / operation.period;
  steps += operation.steps;
}

WorkScale::WorkScale(const Plan& plan) : program_(plan.program), milestones_(1) {
  Sums all;
  for (std::size_t done = 0; const Operation& operation : program_.operations) {
    all.add(operation);
    if (++done % kOperationsPerMilestone == 0) milestones_.push_back(all);
  }
  invariant_seconds_ = before(program_.invariant_operations).seconds;
  slice_seconds_ = all.seconds - invariant_seconds_;
  const std::uint64_t units = program_.krylov ? plan.usual_slices() : plan.units();
  total_seconds_ =
      std::max(invariant_seconds_ + units * slice_seconds_, std::numeric_limits<double>::min());
}

double WorkScale::of(std::size_t begin, std::size_t end) const {
  return (before(end).seconds - before(begin).seconds) / total_seconds_;
}

std::uint64_t WorkScale::steps(std::size_t begin, std::size_t end) const {
  return before(end).steps - before(begin).steps;
}

WorkScale::Sums WorkScale::before(std::size_t operation) const {
  Sums sums = milestones_[operation / kOperationsPerMilestone];
  for (auto number = operation - operation % kOperationsPerMilestone; number < operation;
       ++number) {
    sums.add(program_.operations[number]);
  }
  return sums;
}

}  // namespace harrow
