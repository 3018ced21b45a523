#include "schedule/allocator/idle_nodes.h"

#include <set>
#include <tuple>

namespace harrow::schedule {

IdleNodes::IdleNodes(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs,
                     const NodeId& allocator)
    : full_(full) {
  std::set<std::string_view> lent;
  std::set<NodeRef> shunned;
  for (const Applicant& job : jobs) {
    for (const Borrowed& borrowed : job.loan.nodes) lent.insert(borrowed.node.id.value);
    for (const NodeRef& recalled : job.loan.recalled) lent.insert(recalled.id.value);
    shunned.insert(job.demand().shunned.begin(), job.demand().shunned.end());
  }
  std::map<std::string_view, double> threads_on_host;
  for (const auto& [id, node] : nodes) {
    if (lent.contains(id.value)) threads_on_host[node.profile.host] += node.profile.threads;
  }

  // Last come nodes with full disks; before them those that failed some job, the allocator's, those
  // on crowded hosts, and those with much memory.
  std::multimap<std::tuple<bool, bool, bool, double, Bytes>, const LiveNode*> ranked;
  for (const auto& [id, node] : nodes) {
    if (lent.contains(id.value)) continue;
    const NodeProfile& profile = node.profile;
    const double threads = threads_on_host[profile.host] += profile.threads;
    const double crowding = threads / std::max(profile.host_cores, 1u);
    ranked.emplace(std::tuple(full.contains(id), shunned.contains(ref_of(node)), id == allocator,
                              crowding, profile.memory_cap),
                   &node);
  }
  for (const auto& [rank, node] : ranked) nodes_.push_back(node);
}

std::vector<Borrowed> IdleNodes::take(const Applicant& job, std::size_t count) {
  std::vector<Borrowed> taken;
  if (count == 0) return taken;
  std::erase_if(nodes_, [&](const LiveNode* node) {
    if (taken.size() == count || !job.can_use(*node)) return false;
    if (full_.contains(node->profile.id) && !job.takes_full_nodes) return false;
    taken.push_back({ref_of(*node), node->profile.host, node->profile.address});
    return true;
  });
  return taken;
}

}  // namespace harrow::schedule
