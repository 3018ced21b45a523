#include "schedule/allocator/wanted_nodes.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Or submission after submission could keep a job saving and restoring for over a third of its
// time.
bool must_get_on_first(const Loan& loan, const JobShape& shape, WallTime now) {
  if (!loan.spared_a_node_at || !loan.running_since) return false;
  return now - std::max(*loan.spared_a_node_at, *loan.running_since) < 2 * restart_time(shape);
}

bool has_waited_too_long(const Loan& loan, const QueueEntry& entry, WallTime now) {
  return entry.demand.started && !loan.running_since &&
         now - loan.stopped_at >= kLongestPauseForPlanning;
}

Nodes with_draining(Nodes nodes, const std::set<NodeId>& wanted) {
  for (auto& [id, node] : nodes) node.profile.draining |= wanted.contains(id);
  return nodes;
}

}  // namespace

Loans spare_wanted_nodes(std::set<NodeId> wanted, const Queue& queue, const Nodes& nodes,
                         const Loans& before, WallTime now,
                         const std::function<Loans(const Nodes&)>& allocate_among) {
  for (const auto& [job, loan] : before) {
    if (!queue.contains(job) || !must_get_on_first(loan, queue.at(job).shape, now)) continue;
    for (const Borrowed& one : loan.nodes) wanted.erase(one.node.id);
  }
  Loans otherwise = allocate_among(nodes);
  const auto is_live = [&](const NodeId& node) { return nodes.contains(node); };
  const auto first = std::ranges::find_if(wanted, is_live);
  if (first == wanted.end()) return otherwise;

  const NodeId planner = *first;
  Loans loans = allocate_among(with_draining(nodes, wanted));
  // Each that is taken back costs a search, so they are as few as will do.
  std::set<JobId> overdue;
  for (const auto& [job, with_all] : otherwise) {
    for (const Borrowed& one : with_all.nodes) {
      if (!has_waited_too_long(loans.at(job), queue.at(job), now)) break;
      if (wanted.erase(one.node.id) == 0) continue;
      overdue.insert(job);
      loans = allocate_among(with_draining(nodes, wanted));
    }
  }
  for (auto& [job, loan] : loans) {
    // A node that is borrowed has not left the cluster.
    const Loan& with_all = otherwise.at(job);
    loan.offer = loan.paused == with_all.paused ? with_all.offer : ClusterSize{};
    if (!loan.reason.empty()) {
      loan.reason = with_all.reason;
      if (loan.reason.empty()) {
        loan.reason = fmt::format("it makes way while node {} plans a large submission", planner);
      }
    }
    const auto is_wanted = [&](const NodeRef& node) { return wanted.contains(node.id); };
    if (std::ranges::any_of(loan.recalled, is_wanted))
      loan.haste = std::max(loan.haste, Haste::kWaitingJob);
    const Loan old = before.contains(job) ? before.at(job) : Loan{};
    if (std::ranges::any_of(old.nodes, is_wanted, &Borrowed::node)) loan.spared_a_node_at = now;
    if (overdue.contains(job)) loan.spared_a_node_at = now + kLeastRunAfterPlanning;
    // A loan's number rises only if it has changed.
    loan.number = old.number;
    if (loan != old) ++loan.number;
  }
  return loans;
}

}  // namespace harrow::schedule
