#include "schedule/allocator/capacity.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

std::size_t busy_limit_of_host(const NodeProfile& one_of_its_nodes) {
  const double filling_cores =
      kThreadsPerCore * one_of_its_nodes.host_cores / std::max(one_of_its_nodes.threads, 1u);
  return std::max(kLeastBusyPerHost, static_cast<std::size_t>(filling_cores));
}

}  // namespace

Capacity::Capacity(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs)
    : nodes_(nodes) {
  std::map<std::string_view, std::size_t> on_host;
  for (const auto& [id, node] : nodes) {
    allowances_.push_back(gang_allowance(node.profile.memory_cap));
    if (++on_host[node.profile.host] <= busy_limit_of_host(node.profile)) ++busy_limit_;
    if (full.contains(id)) full_.push_back(&node);
  }
  std::ranges::sort(allowances_);
  if (most_are_full()) return;
  set_aside_ = full_.size();
  for (const Applicant& job : jobs) {
    for (const Borrowed& borrowed : job.loan.nodes) set_aside_ -= full.contains(borrowed.node.id);
  }
}

std::size_t Capacity::with_memory_for(const Applicant& job) const {
  return allowances_.end() - std::ranges::lower_bound(allowances_, job.entry->shape.member_bytes);
}

std::size_t Capacity::usable_by(const Applicant& job) const {
  const auto would_serve = [&](const NodeRef& shunned) {
    const LiveNode* node = find_live(nodes_, shunned);
    return node && gang_allowance(node->profile.memory_cap) >= job.entry->shape.member_bytes;
  };
  return with_memory_for(job) - std::ranges::count_if(job.demand().shunned, would_serve);
}

bool Capacity::needs_full_nodes(const Applicant& job) const {
  if (most_are_full()) return true;
  const auto usable = [&](const LiveNode* node) { return job.can_use(*node); };
  return usable_by(job) - std::ranges::count_if(full_, usable) < job.need();
}

const LiveNode* find_live(const Nodes& nodes, const NodeRef& node) {
  const auto found = nodes.find(node.id);
  const bool live = found != nodes.end() && found->second.incarnation == node.incarnation;
  return live ? &found->second : nullptr;
}

}  // namespace harrow::schedule
