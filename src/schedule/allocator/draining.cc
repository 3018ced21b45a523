#include "schedule/allocator/draining.h"

#include "ledger/etcd/member.h"
#include "ledger/tunables.h"

namespace harrow::schedule {

bool is_moving(const Applicant& job, const Nodes& nodes) {
  return job.loan.coordinator && nodes.at(job.loan.coordinator->id).profile.draining;
}

std::optional<Nodes> if_ledger_is_leaving(const Nodes& nodes) {
  std::size_t staying = 0, leaving = 0;
  for (const auto& [id, node] : nodes) {
    staying += !node.profile.draining;
    leaving += node.profile.leaving;
  }
  if (leaving == 0 || staying >= quorum_of(kFullSet)) return std::nullopt;
  Nodes all = nodes;
  for (auto& [id, node] : all) node.profile.draining = true;
  return all;
}

std::optional<Nodes> without_draining(const Nodes& nodes) {
  const auto drains = [](const auto& entry) { return entry.second.profile.draining; };
  if (std::ranges::none_of(nodes, drains)) return std::nullopt;
  Nodes staying = nodes;
  std::erase_if(staying, drains);
  return staying;
}

void recall_draining(Applicant& job, const Nodes& nodes) {
  Loan& loan = job.loan;
  const bool moving = is_moving(job, nodes);
  const bool was_running = loan.running_since && job.running();
  const auto recalled = std::erase_if(loan.nodes, [&](const Borrowed& borrowed) {
    if (!moving && !nodes.at(borrowed.node.id).profile.draining) return false;
    loan.recalled.push_back(borrowed.node);
    return true;
  });
  loan.displaced |= was_running && recalled > 0;
  const auto is_leaving = [&](const NodeRef& node) { return nodes.at(node.id).profile.leaving; };
  job.saves_for_a_notice =
      std::ranges::any_of(loan.recalled, is_leaving) || (moving && is_leaving(*loan.coordinator));
  if (moving && loan.recalled.empty()) loan.coordinator.reset();
}

void mention_drains(Applicant& job, std::size_t draining) {
  const bool held_up = job.loan.paused || job.demand().resting;
  if (!held_up || job.loan.reason.empty() || draining == 0) return;
  job.loan.reason =
      fmt::format("{} {} being drained, and apart from {} {}", format_count(draining, "node"),
                  draining == 1 ? "is" : "are", draining == 1 ? "that" : "those", job.loan.reason);
}

}  // namespace harrow::schedule
