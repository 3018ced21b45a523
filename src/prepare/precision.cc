#include "prepare/precision.h"

#include <algorithm>

#include "base/error.h"

namespace harrow {
namespace {

// No wide run would meet a tighter one.
constexpr double kLeastWideTolerance = 1e-30;
// A wide plan has no real form or sectors, and may need slices. Unasked, it may have so many times
// the flops of the plan in doubles, or else a minute's worth for one core.
constexpr double kMostGrowthOfFlops = 30, kHarmlessFlops = 2e11;

}  // namespace

// A label such as "wire 12" shows it, or "('ket', 'wire 12')" in a layer of the circuit's norm.
// Network files that were saved by format 8 or before have no other mark.
bool may_be_of_rounded_gates(const Network& network) {
  constexpr std::string_view kWord = "wire ";
  return std::ranges::any_of(network.labels, [&](const std::string& label) {
    return label.starts_with("('ket', 'wire ") ||
           (label.starts_with(kWord) &&
            label.find_first_not_of("0123456789", kWord.size()) == std::string::npos);
  });
}

bool may_have_rounded_entries(const Network& network, const Submission& submission) {
  return network.doubles_only || submission.may_hide_rounding || may_be_of_rounded_gates(network);
}

bool may_go_wide(const Network& network, const Submission& submission) {
  const AccuracyGoal& goal = submission.accuracy;
  return !submission.constraints.wide && !goal.precision &&
         !may_have_rounded_entries(network, submission) &&
         (goal.tolerance >= kLeastWideTolerance || goal.atol > 0);
}

PlanConstraints wide_after(const Plan& plan) {
  return {.exact = true,
          .wide = true,
          .most_flops = std::max(kMostGrowthOfFlops * plan.prediction.flops, kHarmlessFlops)};
}

void require_within(const PlanConstraints& constraints, const Plan& plan) {
  if (constraints.most_flops == 0 || plan.prediction.flops <= constraints.most_flops) return;
  throw Refused(
      "its plan there has {:.2g} flops, over {} times as many as in doubles; pass "
      "precision=\"wide\" to run it anyway",
      plan.prediction.flops, kMostGrowthOfFlops);
}

Submission in_its_precision(Network& network, Submission submission) {
  AccuracyGoal& goal = submission.accuracy;
  if (!submission.constraints.wide && goal.precision != Precision::kWide) {
    // Rounded entries leave a few digits in place of a zero, and its check must not look for those.
    if (may_have_rounded_entries(network, submission)) goal.precision.reset();
    network.doubles_only = false;
    return submission;
  }
  if (network.doubles_only) {
    throw Refused(
        "this network runs only in doubles, since some of its entries were rounded to those, such "
        "as the gates of a circuit in text; leave out `precision`, or give the tensors themselves");
  }
  if (submission.plan.is_sweep())
    throw Refused("a job with readings or eigenvalues runs only in doubles; leave out `precision`");
  // A job that has lost its digits once is not taken on trust.
  if (submission.constraints.wide && goal.verify == false) goal.verify.reset();
  network.element = in_wide(network.element);
  submission.constraints.exact = submission.constraints.wide = true;
  submission.plan.symmetry = false;
  return submission;
}

}  // namespace harrow
