#include "prepare/certified_circuits.h"

#include <cstdlib>

#include "base/version.h"
#include "execute/accuracy/accuracy.h"
#include "network/norms/small_tensor.h"
#include "prepare/tunables.h"
#include "proof/circuits/allowances.h"

namespace harrow {
namespace {

// Real forms, which round their leaves, are not complex. Rounded splits have three first runs.
bool may_certify(const PreparedJob& job) {
  const Plan& plan = job.plan;
  const Checks& checks = plan.checks;
  return plan.network.element == ElementType::kComplex128 && plan.slices == 1 &&
         plan.program.sector_phases.empty() && checks.assurance == Assurance::kMeasured &&
         checks.first_runs == 2 && !checks.goal.verify && checks.goal.probe != false &&
         checks.problem_axes.empty() &&
         count_elements(plan.network, plan.network.output) <= kMostCertifiedEntries &&
         plan.prediction.flops >= kLeastFlopsPerTensorToCertify * plan.network.inputs.size();
}

bool has_room_for_operands(const Plan& plan, const proof::Stem& stem,
                           const ClusterProfile& profile) {
  const double need = stem.most_wide_elements * kBytesPerWideElement;
  const double spare = static_cast<double>(profile.memory.value_or(UINT64_MAX)) -
                       static_cast<double>(plan.prediction.peak_node_bytes);
  return need <= std::clamp<double>(spare, kLeastRoomForWideElements, kMostRoomForWideElements);
}

// For a result of the size that the tensors would give if they were independent.
double log2_allowed(const AccuracyGoal& goal, const proof::Stem& stem) {
  return std::max(std::log2(goal.tolerance) + stem.steps.back().log2_rms,
                  std::log2(goal.atol) + static_cast<double>(goal.atol_exp2));
}

}  // namespace

bool proves_circuits() {
  const char* const value = std::getenv("HARROW_PROVE_CIRCUITS");
  return value != nullptr && std::string_view(value) == "1";
}

void certify_if_cheaper(PreparedJob& job, const LeafFile& leaf_file, const Planning& planning) {
  Plan& plan = job.plan;
  const ClusterProfile profile = planning.profile_for(plan.gang_size);
  if (!may_certify(job) || (active_format() < 9 && !profile.embedded)) return;
  LeafReader leaves(leaf_file);
  const auto order = proof::find_time_order(
      plan.network, [&](std::uint32_t tensor) { return norms::read_leaf(leaves, tensor); });
  const auto stem = order ? proof::stem_of(plan.network, plan.program, *order) : std::nullopt;
  if (!stem || !has_room_for_operands(plan, *stem, profile)) return;
  auto certificate = proof::allot_noise(*stem, log2_allowed(plan.checks.goal, *stem));
  if (!certificate || !can_audit(plan)) return;

  plan.certificate = std::move(certificate);
  plan.checks.audited = true;
  plan.checks.first_runs = 1;
  // A corrected run is noisier than a plain one, so only a plain plan may raise an alarm.
  job.if_in_doubt = {.exact = true};
  if (plan.prediction.flops >= planning.least_flops_to_time) retime(plan, profile);
}

}  // namespace harrow
