#include "execute/accuracy/accuracy.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/perturbation.h"
#include "execute/accuracy/rounding_mode.h"
#include "execute/accuracy/tunables.h"
#include "execute/accuracy/verdict.h"

namespace harrow {
namespace {

// What to multiply a run's result by, to undo the factors on its leaves.
WideFactor inverse_of_leaf_factors(const Plan& plan, std::uint32_t run) {
  WideFactor inverse;
  if (plan.checks.runs[run] != Rounding::kPerturbed) return inverse;
  for (std::size_t leaf = 0; leaf < plan.network.inputs.size(); ++leaf) {
    int shift = 0;
    inverse.mantissa = std::frexp(inverse.mantissa / leaf_factor(run, leaf), &shift);
    inverse.exp2 += shift;
  }
  return inverse;
}

ResultSummary add_up(const Plan& plan, std::uint32_t run, const RunSums& sums, const Path& file) {
  const SumFiles files = sums(run);
  const RoundingMode mode(plan.checks.runs[run]);
  return assemble_result(plan, files, file);
}

}  // namespace

Checks choose_checks(const Plan& plan, const std::optional<Path>& leaf_file,
                     const AccuracyGoal& goal) {
  Checks checks{.goal = goal};
  if (goal.verify == false) return checks;

  const bool non_negative = leaf_file && all_non_negative(*leaf_file);
  if (non_negative) checks.runs = {Rounding::kPlain, Rounding::kUpward, Rounding::kDownward};
  const double bound = non_negative ? rounding_bound(plan) : INFINITY;
  if (goal.verify != true && bound <= goal.tolerance) {
    checks.assurance = Assurance::kBounded;
    checks.rounding_bound = bound;
    return checks;
  }
  checks.assurance = Assurance::kMeasured;
  checks.first_runs = 2;
  checks.runs.insert(checks.runs.begin() + 1, Rounding::kPerturbed);
  checks.runs.insert(checks.runs.end(), kMargins.size() - 1, Rounding::kPerturbed);
  return checks;
}

std::optional<CheckedResult> conclude(const Plan& plan, std::uint32_t runs, const RunSums& sums,
                                      const Path& result_file, const Path& scratch_file) {
  HARROW_CHECK(plan.checks.first_runs <= runs && runs <= plan.checks.runs.size());
  const ResultSummary answer = add_up(plan, 0, sums, result_file);
  Evidence evidence{.largest = answer.largest, .running = answer.running};
  for (std::uint32_t run = 1; run < runs; ++run) {
    const ResultSummary other = add_up(plan, run, sums, scratch_file);
    WideFactor factor = inverse_of_leaf_factors(plan, run);
    factor.exp2 += other.exp2 - answer.running.exp2;
    evidence.distances.push_back(largest_difference(result_file, scratch_file, factor));
    check_result_file(other, scratch_file);
  }
  const std::optional<Accuracy> accuracy = weigh(plan.checks, evidence);
  if (!accuracy) return std::nullopt;
  return CheckedResult{answer, *accuracy};
}

}  // namespace harrow
