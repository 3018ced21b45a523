#include "plan/plan.h"

#include "base/codec.h"
#include "plan/check/check_plan.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

// The first byte of an encoded plan. See docs/formats/plan.md.
constexpr char kPlanVersion = 12;

}  // namespace

std::string Prediction::warning() const {
  const bool has_both = !disk_warning.empty() && !memory_warning.empty();
  return memory_warning + (has_both ? "; and " : "") + disk_warning;
}

std::uint64_t Plan::units() const {
  return (sampling ? sampling->samples.count() : 1) * (has_whole_samples() ? 1 : slices);
}

std::uint64_t Plan::units_per_task() const {
  return has_whole_samples() ? sampling->per_range : slices_per_range;
}

SliceRange Plan::units_of(std::uint64_t task) const {
  if (!has_whole_samples()) return range(task % ranges());
  return {task * units_per_task(), std::min(units(), (task + 1) * units_per_task())};
}

std::string encode_plan(const Plan& plan) {
  return kPlanVersion + encode(plan);
}

Plan decode_plan(std::string_view bytes) {
  Plan plan = decode_checked_plan(bytes);
  check_plan(plan);
  return plan;
}

Plan decode_checked_plan(std::string_view bytes) {
  if (bytes.empty()) throw Corrupt("the plan is empty");
  if (bytes[0] != kPlanVersion) {
    throw Corrupt("the plan has format {}, but this version reads only {}", int{bytes[0]},
                  int{kPlanVersion});
  }
  // To skip a part of a plan would be to compute something else.
  return decode<Plan>(bytes.substr(1), codec::UnknownFields::kRefuse);
}

std::uint64_t count_steps(const Program& program, std::size_t begin, std::size_t end) {
  std::uint64_t steps = 0;
  for (std::size_t i = begin; i < end; ++i) steps += program.operations[i].steps;
  return steps;
}

}  // namespace harrow
