#include "prepare/proved_norms.h"

#include <cstdlib>
#include <limits>

#include "execute/accuracy/accuracy.h"
#include "network/norms/real_leaves.h"
#include "network/norms/small_tensor.h"
#include "prepare/tunables.h"
#include "proof/norm_bound.h"

namespace harrow {
namespace {

// The proof is for one slice of the merged form, in an order of the planner's choice.
bool leaves_the_choice_open(const Submission& submission) {
  const PlanRequest& request = submission.plan;
  return !submission.accuracy.verify && submission.accuracy.probe != false &&
         !submission.whole_tensors && !request.environments && !request.path &&
         request.sliced_indices.empty() && request.min_slices == 1 && request.symmetry != true &&
         submission.constraints == PlanConstraints();
}

// A site is read as complex numbers, and then copied a few times.
bool fits(const Network& merged, Bytes memory) {
  constexpr double kBytesPerEntry = 64;
  return planning_need(merged) <= memory &&
         std::ranges::all_of(merged.inputs, [&](const Indices& legs) {
           return count_elements(merged, legs) * kBytesPerEntry <= static_cast<double>(memory);
         });
}

bool seems_to_pay(const Network& given, const norms::RealForm& form, const Submission& submission,
                  const Planning& planning) {
  PlanOptions options = plan_options(submission.plan, given);
  options.share = planning.share;
  options.search_memory = planning.memory;
  const auto estimate = [&](const Network& network) {
    const ClusterProfile profile = planning.profile_for(1);
    return planning.recall_rough ? planning.recall_rough(network, profile, options)
                                 : rough_plan(network, profile, options, planning.stop);
  };
  const RoughPlan merged = estimate(form.network);
  const norms::LeafCost leaves = norms::cost_of_leaves(given, form);
  if (merged.excess > 0 || merged.flops < kLeastFlopsToProve ||
      leaves.elements * sizeof(Complex) > planning.room_for_leaves(merged.fewest_nodes)) {
    return false;
  }
  // With bonds of 2 every good plan merges the sites, and rough times differ only by luck.
  if (std::ranges::all_of(form.network.sizes, [](auto size) { return size <= 4; })) return true;
  const Seconds leaf_time = leaves.products * kLeafProductTime + leaves.elements * kLeafElementTime;
  // A complex norm has other real forms, which take about half as long as it would.
  const double runs_as_given = is_real(given.element) ? 2 : 1;
  return merged.time * kWorkOfProvedRun + leaf_time < estimate(given).time * runs_as_given;
}

// One audited run, and those of a measured job in reserve.
Checks checks_for_one_run(const Plan& plan, AccuracyGoal goal) {
  const std::optional<bool> probe = std::exchange(goal.probe, true);
  Checks checks = choose_checks(plan, std::nullopt, goal);
  checks.goal.probe = probe;
  checks.first_runs = 1;
  return checks;
}

std::optional<proof::NormBound> prove(const Plan& plan, const proof::Sweep& sweep,
                                      const LeafFile& leaf_file, Bytes memory,
                                      const Planning& planning) {
  LeafReader leaves(leaf_file);
  const proof::PositiveSites sites(plan.network, [&](norms::TensorId site) {
    const std::vector<Complex> values = norms::read_leaf(leaves, site);
    std::vector<double> entries(values.size());
    std::ranges::transform(values, entries.begin(), [](Complex value) { return value.real(); });
    return entries;
  });
  Workers workers(planning.proof_threads);
  proof::Means means{workers, memory,
                     std::min(kShareOfProof * plan.prediction.flops, kMostFlopsOfProof),
                     planning.stop};
  return proof::prove_norm(sites, sweep, plan.checks.goal.tolerance / kMarginOfProof, means);
}

}  // namespace

bool proves_norms() {
  const char* const value = std::getenv("HARROW_PROVE_NORMS");
  return value != nullptr && std::string_view(value) == "1";
}

std::optional<Plan> plan_proved_norm(const Network& network, LeafFile& leaf_file,
                                     const Submission& submission, const Planning& planning) try {
  if (planning.proof_threads == 0 || !network.output.empty() || !leaves_the_choice_open(submission))
    return std::nullopt;
  // The other half is for the form and its plan.
  const Bytes memory = planning.memory.value_or(std::numeric_limits<Bytes>::max()) / 2;
  LeafReader leaves(leaf_file);
  const auto form = norms::merged_form(network, leaves, norms::Purpose::kValue, memory);
  if (!form || !proof::is_true_norm(network, *form) || !fits(form->network, memory) ||
      !seems_to_pay(network, *form, submission, planning)) {
    return std::nullopt;
  }
  // Sectors gain more than a proof does.
  const PlanRequest symmetric = with_symmetry(submission.plan, network, leaf_file);
  if (symmetric.found_symmetry && !symmetric.found_symmetry->charges.group.orders.empty() &&
      std::ranges::max(symmetric.found_symmetry->charges.group.orders) > 2) {
    return std::nullopt;
  }

  PlanRequest request = submission.plan;
  request.symmetry = false;
  Plan plan = find_plan(form->network, request, planning);
  if (!is_real(network.element)) plan.complex_result = ComplexResult::kRealPart;
  const auto checks_for = [&](const Plan& one) {
    return checks_for_one_run(one, submission.accuracy);
  };
  plan = finish_plan(std::move(plan), checks_for, submission, planning);
  const std::optional<proof::Sweep> sweep = proof::sweep_of(plan.network, plan.program);
  if (!sweep || !plan.checks.audited) return std::nullopt;

  const TemporaryFolder scratch(leaf_file.path.parent_path());
  const LeafFile real_file = LeafFile::fresh(scratch.path() / "real");
  if (!norms::write_leaves(network, leaf_file, *form, real_file, memory, planning.stop))
    return std::nullopt;
  const std::optional<proof::NormBound> bound = prove(plan, *sweep, real_file, memory, planning);
  if (!bound) return std::nullopt;
  plan.log2_proved_error = bound->log2_error;
  leaf_file.replace_with(real_file);
  return plan;
} catch (const Refused&) {
  return std::nullopt;
}

}  // namespace harrow
