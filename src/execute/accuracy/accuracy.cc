#include "execute/accuracy/accuracy.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/perturbation.h"
#include "execute/accuracy/rounding_mode.h"
#include "execute/accuracy/tunables.h"

namespace harrow {
namespace {

// What to multiply a run's result by, to undo the factors on its leaves.
WideFactor inverse_of_leaf_factors(const Plan& plan, std::uint32_t run) {
  WideFactor inverse;
  if (!is_perturbed(plan.checks.runs[run])) return inverse;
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

  const double bound = leaf_file && all_non_negative(*leaf_file) ? rounding_bound(plan) : INFINITY;
  if (goal.verify != true && bound <= goal.tolerance) {
    checks.assurance = Assurance::kBounded;
    checks.rounding_bound = bound;
  } else {
    checks.assurance = Assurance::kMeasured;
    checks.first_runs = 2;
    if (goal.verify != true) checks.runs.push_back(Rounding::kSingle);
    checks.runs.insert(checks.runs.end(), kMargins.size(), Rounding::kPerturbed);
  }
  checks.runs.insert(checks.runs.end(), {Rounding::kUpward, Rounding::kDownward});
  return checks;
}

std::uint32_t least_runs(const Checks& checks) {
  return std::min<std::size_t>(checks.runs.size(), checks.first_runs + kLeastFurtherRuns);
}

void keep_runs(Checks& checks, std::uint32_t most) {
  HARROW_CHECK(most >= least_runs(checks));
  if (most >= checks.runs.size()) return;
  checks.runs.resize(most);
  if (checks.runs.back() == Rounding::kUpward) checks.runs.pop_back();
}

Conclusion conclude(const Plan& plan, const std::vector<std::uint32_t>& further_runs,
                    const RunSums& sums, const Path& result_file, const Path& scratch_file) {
  const std::vector<Rounding>& roundings = plan.checks.runs;
  Evidence evidence{.runs = std::vector<std::uint32_t>(plan.checks.first_runs)};
  std::iota(evidence.runs.begin(), evidence.runs.end(), 0);
  evidence.runs.insert(evidence.runs.end(), further_runs.begin(), further_runs.end());
  const auto made = [&](Rounding rounding) {
    return evidence.runs |
           std::views::filter([&, rounding](auto run) { return roundings.at(run) == rounding; });
  };
  // With the result of `first`, which is in `result_file`, and in its units.
  const auto compare = [&](const ResultSummary& first, std::uint32_t run) {
    const ResultSummary second = add_up(plan, run, sums, scratch_file);
    WideFactor factor = inverse_of_leaf_factors(plan, run);
    factor.exp2 += second.exp2 - first.running.exp2;
    const double difference = largest_difference(first.element, result_file, scratch_file, factor);
    check_result_file(second, scratch_file);
    const WideFactor lost{factor.mantissa * second.running.underflow,
                          factor.exp2 + second.running.exp2 - second.exp2};
    return Comparison{difference, lost.in_units_of(0)};
  };

  // The enclosure comes first, so that the answer is what stays in `result_file`.
  std::optional<WideFactor> width;
  if (auto downward = made(Rounding::kDownward); !downward.empty()) {
    const ResultSummary upper = add_up(plan, made(Rounding::kUpward).front(), sums, result_file);
    width = {compare(upper, downward.front()).distance, upper.running.exp2};
    check_result_file(upper, result_file);
  }
  const ResultSummary answer = add_up(plan, 0, sums, result_file);
  evidence.largest = answer.largest;
  evidence.running = answer.running;
  if (width) evidence.enclosure = width->in_units_of(answer.running.exp2);
  for (const std::uint32_t run : made(Rounding::kPerturbed)) {
    evidence.distances.push_back(compare(answer, run).distance);
  }
  if (evidence.distances.empty() && plan.checks.assurance == Assurance::kMeasured) {
    evidence.single = compare(answer, made(Rounding::kSingle).front());
  }
  return {answer, weigh(plan.checks, evidence)};
}

}  // namespace harrow
