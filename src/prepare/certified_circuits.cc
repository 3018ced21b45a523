#include "prepare/certified_circuits.h"

#include <cstdlib>

#include "execute/accuracy/accuracy.h"
#include "network/norms/small_tensor.h"
#include "plan/cost/cost_model.h"
#include "plan/layout/fit.h"
#include "plan/layout/placement.h"
#include "plan/memory_bound.h"
#include "prepare/tunables.h"
#include "proof/circuits/allowances.h"
#include "proof/circuits/one_stem.h"

namespace harrow {
namespace {

// Small circuits take up to three times as long with a proof as with a second run. So this is off,
// and is for trials against exact references (journal/decisions/circuits-certified-by-default.md).
bool proves_at_any_cost() {
  return std::getenv("HARROW_TEST_EAGER_PROOFS") != nullptr;
}

// Real forms, which round their leaves, are not complex. Rounded splits have three first runs.
bool may_certify(const Plan& plan) {
  const Checks& checks = plan.checks;
  return plan.network.element == ElementType::kComplex128 && plan.slices == 1 &&
         plan.program.sector_phases.empty() && plan.program.environments.empty() &&
         checks.assurance == Assurance::kMeasured && checks.first_runs == 2 &&
         !checks.goal.verify && !checks.goal.probe && checks.problem_axes.empty() &&
         count_elements(plan.network, plan.network.output) <= kMostCertifiedEntries &&
         (plan.prediction.flops >= kLeastFlopsPerTensorToCertify * plan.network.inputs.size() ||
          proves_at_any_cost());
}

// For a result of the size that the tensors would give if they were independent.
double log2_allowed(const Plan& plan, const proof::TimeOrder& order) {
  double log2_rms = 0;
  for (const double own : order.log2_rms) log2_rms += own;
  for (const std::uint64_t size : plan.network.sizes) log2_rms += std::log2(size) / 2;
  log2_rms -= std::log2(count_elements(plan.network, plan.network.output)) / 2;
  const AccuracyGoal& goal = plan.checks.goal;
  return std::max(std::log2(goal.tolerance) + log2_rms,
                  std::log2(goal.atol) + static_cast<double>(goal.atol_exp2));
}

// Whether any order could do, since the error of one last place would not be too much.
bool is_nearly_unitary(const Plan& plan, const proof::TimeOrder& order) {
  double log2_gain = 0;
  for (const double own : order.log2_gains) log2_gain += own;
  return log2_gain - 53 - plan.prediction.width / 2 < log2_allowed(plan, order);
}

// A result in blocks would have a part of the exposure in each, and nobody to add them up.
void gather_result(Program& program) {
  Value& result = program.values[program.result];
  const auto* const last = std::get_if<Phase>(&program.operations.back().action);
  if (!result.blocked() || !last || last->result != program.result) return;
  const Modes all = followed_by(result.block_modes, result.modes);
  result = {.modes = followed_by(last->block_modes, without(all, last->block_modes))};
  layout::place_replicated_values(program);
  program.workspace_elements = std::max(program.workspace_elements, needed_workspace(program));
}

// A certified job's work over a measured one's. Corrections slow its arithmetic, but not its links.
double share_of_two_runs(const Plan& plan, const proof::Allotment& made,
                         const ClusterProfile& profile) {
  const auto time_of = [&](const ClusterProfile& paced) {
    const GangRates rates(paced, plan.program.element, plan.min_nodes);
    return CostModel(plan.program, paced).program(rates).slice.time;
  };
  return (time_of(slowed_by(made.certificate.pace, profile)) / time_of(profile) + made.misses) / 2;
}

enum class Attempt { kCertified, kHasNoStem, kLacksRoom, kWouldNotPay };

// It changes the plan even if it fails. A program that lacks room then says how much it needs.
Attempt certify(Plan& plan, const proof::TimeOrder& order, const ClusterProfile& profile,
                std::optional<double> log2_unit = std::nullopt) {
  Program& program = plan.program;
  if (!log2_unit) gather_result(program);  // Later plans must keep the first one's layout.
  const std::optional<proof::Stem> stem = proof::stem_of(plan.network, program, order);
  if (!stem) return Attempt::kHasNoStem;
  std::optional<proof::Allotment> made = proof::allot_noise(
      *stem, {.log2_allowed = log2_allowed(plan, order),
              .log2_unit = log2_unit,
              .cores = 1.0 * plan.min_nodes * program.threads,
              .threads = program.threads,
              .node_bytes = static_cast<double>(profile.memory.value_or(UINT64_MAX))});
  if (!made || !can_audit(plan)) return Attempt::kWouldNotPay;
  // A run that has begun with a certificate has paid for part of it already.
  if (!log2_unit && !proves_at_any_cost() &&
      share_of_two_runs(plan, *made, profile) > kMostShareOfTwoRuns)
    return Attempt::kWouldNotPay;

  // It takes further nodes only if the cluster has many.
  program.correction_bytes = made->bytes;
  const Rank most = std::min({plan.gang_size, profile.nodes / 2, plan.min_nodes * 5 / 4 + 1});
  const auto fewest = layout::fewest_nodes(program, profile, std::max(plan.min_nodes, most));
  if (!fewest) return Attempt::kLacksRoom;
  plan.min_nodes = std::max(plan.min_nodes, *fewest);
  plan.prediction.peak_node_bytes = bound_memory(program, plan.gang_size).total();
  plan.certificate = std::move(made->certificate);
  plan.checks.audited = true;
  plan.checks.first_runs = 1;
  return Attempt::kCertified;
}

// Looks for a certified layout of a job's plan.
class Layouts {
 public:
  Layouts(const Plan& first, const proof::TimeOrder& order, const Submission& submission,
          const Planning& planning)
      : first_(first), order_(order), submission_(submission), planning_(planning) {}

  // None unless it is certified, and less work than the first plan's two runs.
  std::optional<Plan> along(SsaPath path, Bytes reserved) const try {
    Network network = first_.network;
    network.labels.resize(network.sizes.size());
    PlanRequest request = submission_.plan;
    request.path = std::move(path);
    request.reserved_bytes = reserved;
    Plan plan = finish_plan(
        find_plan(network, request, planning_), [&](const Plan&) { return first_.checks; },
        submission_, planning_);
    if (plan.prediction.work > kMostWorkOfLayoutToCertify * first_.prediction.work)
      return std::nullopt;
    plan.leaf_identity = first_.leaf_identity;
    const Attempt outcome = certify(plan, order_, planning_.profile_for(plan.gang_size));
    if (outcome == Attempt::kCertified) return plan;
    if (outcome != Attempt::kLacksRoom || reserved > 0) return std::nullopt;
    reserved = room_for_corrections(plan.program);
    return along(std::exchange(plan, {}).path, reserved);
  } catch (const Refused&) {
    return std::nullopt;
  }

 private:
  const Plan& first_;
  const proof::TimeOrder& order_;
  const Submission& submission_;
  const Planning& planning_;
};

}  // namespace

std::optional<proof::TimeOrder> time_order_of(const Plan& plan, const LeafFile& leaf_file) {
  LeafReader leaves(leaf_file);
  return proof::find_time_order(
      plan.network, [&](std::uint32_t tensor) { return norms::read_leaf(leaves, tensor); });
}

Bytes room_for_corrections(const Program& program) {
  const CorrectionBytes& bytes = program.correction_bytes;
  return (bytes.shared + program.threads * bytes.per_block) * 3 / 2;
}

void certify_if_cheaper(PreparedJob& job, const LeafFile& leaf_file, const Submission& submission,
                        const Planning& planning) {
  Plan& plan = job.plan;
  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  if (!may_certify(plan)) return;
  const std::optional<proof::TimeOrder> order = time_order_of(plan, leaf_file);
  if (!order || !is_nearly_unitary(plan, *order)) return;

  std::optional<Plan> other = plan;
  const Attempt outcome = certify(*other, *order, profile);
  if (outcome != Attempt::kCertified) {
    const Bytes room = room_for_corrections(std::exchange(other, std::nullopt)->program);
    if (outcome == Attempt::kWouldNotPay ||
        (plan.prediction.flops < kLeastFlopsToLayOutAgain && !proves_at_any_cost()))
      return;
    std::vector<SsaPath> paths{plan.path};
    if (outcome == Attempt::kHasNoStem)
      paths = submission.plan.path ? std::vector<SsaPath>() : proof::paths_with_one_stem(plan);
    for (SsaPath& path : paths) {
      if (!other) other = Layouts(plan, *order, submission, planning).along(std::move(path), room);
    }
    if (!other) return;
  }
  plan = std::move(*other);
  // A corrected run is noisier than a plain one, so only a plain plan may raise an alarm.
  job.if_in_doubt = {.exact = true, .unproved = true};
  if (plan.prediction.flops >= planning.least_flops_to_time)
    retime(plan, planning.profile_for(plan.gang_size));
}

bool certify_again(Plan& fresh, const Plan& old, const proof::TimeOrder& order,
                   const ClusterProfile& profile) {
  const Certificate& before = old.certificate.value();
  fresh.certificate.reset();
  if (certify(fresh, order, profile, before.log2_unit) != Attempt::kCertified) {
    fresh.program.correction_bytes = {};
    return false;
  }
  fresh.certificate->earlier_plans = before.earlier_plans + 1;
  return true;
}

}  // namespace harrow
