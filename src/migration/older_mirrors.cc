#include "migration/older_mirrors.h"

#include "base/error.h"
#include "migration/older_forms.h"
#include "network/symmetry/mirror_check.h"

namespace harrow {
namespace {

bool is_older_real_form(const Plan& plan) {
  return plan.complex_result == ComplexResult::kRealPart && plan.given_network.empty() &&
         plan.network.labels.empty();
}

bool has_signed_mirror(const Plan& plan) {
  return plan.program.is_mirrored() && !plan.program.charges.phases.empty();
}

}  // namespace

bool may_have_unsound_mirror(const Plan& plan) {
  return is_older_real_form(plan) || has_signed_mirror(plan);
}

void require_sound_mirror(const Plan& plan, const LeafFile& leaf_file) {
  if (is_older_real_form(plan) && norms::may_have_lost_imaginary_parts(
                                      plan.network, leaf_file.with_identity(plan.leaf_identity))) {
    throw Refused(
        "an earlier release rewrote this symmetric norm in real numbers, and may have dropped the "
        "imaginary part of a weight or an operator; submit it again");
  }
  if (!has_signed_mirror(plan)) return;
  const ChargeTable& charges = plan.program.charges;
  std::vector<std::uint32_t> phases(plan.network.inputs.size());
  for (std::uint32_t phase = 0; const Operation& operation : plan.program.operations) {
    if (const auto* load = std::get_if<Load>(&operation.action)) phases[load->leaf] = phase;
    if (const auto* own = std::get_if<Phase>(&operation.action))
      phase += plan.program.sectors_of(own->result) != nullptr;
  }
  const auto phase_of = [&](std::uint32_t leaf) { return phases[leaf]; };
  LeafReader leaves(leaf_file.with_identity(plan.leaf_identity));
  if (symmetry::lone_tensors_are_hermitian(plan.network, leaves, charges.images, phase_of)) return;
  throw Refused(
      "an earlier release planned this job as a norm, but one of its weights or operators is not "
      "Hermitian, so the answer may be wrong; submit it again");
}

}  // namespace harrow
