#include "plan/work_scale.h"

#include <algorithm>
#include <limits>
#include <span>

namespace harrow {
namespace {

double seconds_of(const Program& program, std::size_t begin, std::size_t end) {
  double seconds = 0;
  for (const Operation& operation : std::span(program.operations).subspan(begin, end - begin)) {
    seconds += operation.seconds / operation.period;
  }
  return seconds;
}

}  // namespace

WorkScale::WorkScale(const Plan& plan)
    : program_(plan.program),
      invariant_seconds_(seconds_of(program_, 0, program_.invariant_operations)),
      slice_seconds_(
          seconds_of(program_, program_.invariant_operations, program_.operations.size())),
      total_seconds_(std::max(invariant_seconds_ + plan.slices * slice_seconds_,
                              std::numeric_limits<double>::min())) {}

double WorkScale::of(std::size_t begin, std::size_t end) const {
  return seconds_of(program_, begin, end) / total_seconds_;
}

}  // namespace harrow
