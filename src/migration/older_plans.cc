#include "migration/older_plans.h"

#include <algorithm>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/seed.h"
#include "migration/older_mirrors.h"

namespace harrow {
namespace {

bool has_single_precision(const Checks& checks) {
  return std::ranges::any_of(checks.runs, [](Rounding run) {
    return run == Rounding::kSingle || run == Rounding::kProbe;
  });
}

// Every measured plan of a later format has a seed, or is not turned.
bool has_sampled_check(const Plan& plan) {
  const Checks& checks = plan.checks;
  return checks.seed == 0 && checks.turned && !plan.sampling && checks.runs.size() > 1 &&
         checks.runs[1] == Rounding::kPerturbed;
}

// Without a label, its planner did not test the premises in network/norms/mixing.h.
bool is_unchecked_older_form(const Plan& plan) {
  return plan.checks.assurance == Assurance::kUnchecked && !plan.sampling &&
         plan.complex_result != ComplexResult::kNone && plan.network.labels.empty();
}

}  // namespace

bool is_outdated(const Plan& plan) {
  return has_single_precision(plan.checks) || has_sampled_check(plan) ||
         is_unchecked_older_form(plan);
}

void require_runnable(const Plan& plan, const std::function<LeafFile()>& leaves) {
  if (may_have_unsound_mirror(plan)) require_sound_mirror(plan, leaves());
  if (is_outdated(plan)) throw OutdatedPlan();
}

Plan brought_up_to_date(Plan plan, const LeafFile& leaf_file) {
  const LeafFile leaves = leaf_file.with_identity(plan.leaf_identity);
  const Checks old = plan.checks;
  AccuracyGoal goal = old.goal;
  if (goal.verify == false) goal.verify.reset();
  if (plan.sampling) goal.verify = true;  // No member's arithmetic is taken on trust.
  plan.checks = choose_checks(plan, leaves, goal);
  plan.checks.problem_axes = old.problem_axes;
  plan.checks.seed = seed_of_leaves(leaves);
  keep_runs(plan.checks, std::max<std::uint32_t>(old.runs.size(), least_runs(plan.checks)));
  HARROW_CHECK(!is_outdated(plan));
  return plan;
}

}  // namespace harrow
