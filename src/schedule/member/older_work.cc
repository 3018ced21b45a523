#include "schedule/member/older_work.h"

#include "base/version.h"

namespace harrow::schedule {

bool are_upgraded(Ledger& ledger, const std::vector<NodeRef>& nodes) {
  constexpr std::uint32_t kFormat = 8;
  if (active_format() >= kFormat) return true;
  std::set<NodeId> ids;
  for (const NodeRef& node : nodes) ids.insert(node.id);
  std::set<NodeRef> doubted(nodes.begin(), nodes.end());
  for (const LiveNode& node : find_live_nodes(ledger, ids)) {
    if (node.profile.format >= kFormat) doubted.erase(ref_of(node));
  }
  return doubted.empty();
}

// They cannot run a plan that has a seed. Of samples, they would skip the further run.
void disregard_sampled_check(Plan& plan) {
  Checks& checks = plan.checks;
  if (checks.seed != 0 || !checks.turned || plan.sampling) return;
  if (checks.runs.size() > 2 && checks.runs[1] == Rounding::kPerturbed)
    checks.runs[1] = Rounding::kSingle;
}

void refuse_unstable_mirror() {
  throw Refused(
      "nodes of an earlier release work on this symmetric norm, and can let its rounding errors "
      "grow unseen since it is not checked; submit it again to an upgraded node");
}

}  // namespace harrow::schedule
