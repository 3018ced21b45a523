#include "plan/sectors/older_mirrors.h"

#include "base/error.h"
#include "network/symmetry/mirror_check.h"

namespace harrow {

Plan search_for_format(std::uint32_t format, PlanOptions options, bool is_checked,
                       const std::function<Plan(PlanOptions)>& search) {
  constexpr std::uint32_t kFormatOfStableMirror = 8;
  if (format < kFormatOfStableMirror && options.symmetry && !options.symmetry->conjugates.empty()) {
    options.ceiling /= 2;  // It may be planned twice.
    PlanOptions whole = options;
    whole.symmetry->charges.images = whole.symmetry->conjugates = {};
    whole.symmetry->signs = {};
    try {
      return search(std::move(whole));
    } catch (const TooLarge&) {
      throw;
    } catch (const Refused&) {
      if (!is_checked) throw;
    }
  }
  return search(std::move(options));
}

void require_sound_mirror(const Plan& plan, const LeafFile& leaf_file) {
  const ChargeTable& charges = plan.program.charges;
  if (!plan.program.is_mirrored() || charges.phases.empty()) return;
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
      "Hermitian, so the answer may be wrong; submit it again to an upgraded node");
}

}  // namespace harrow
