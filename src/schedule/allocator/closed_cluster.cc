#include "schedule/allocator/closed_cluster.h"

namespace harrow::schedule {
namespace {

// Gangs do not outlive their coordinator.
void take_back(Applicant& job) {
  Loan& loan = job.loan;
  loan.displaced |= !loan.nodes.empty();
  loan.coordinator.reset();
  loan.nodes.clear();
  loan.recalled.clear();
  loan.haste = Haste::kNobody;
  loan.waiter_is_out_of_time = false;
  loan.reason = "it was stopped while the cluster was closed";
  job.note_stop();
  ++loan.number;
}

bool keeps_a_leaving_node(const Loan& loan, const Nodes& nodes) {
  const auto is_leaving = [&](const NodeId& id) {
    const auto node = nodes.find(id);
    return node != nodes.end() && node->second.profile.leaving;
  };
  return is_leaving(loan.coordinator->id) || std::ranges::any_of(loan.nodes_out(), is_leaving);
}

}  // namespace

Loans allocate_while_closed(const Queue& queue, const Loans& before, const Nodes& nodes,
                            WallTime now, const std::set<JobId>& silent) {
  Loans after;
  for (const auto& [id, loan] : before) {
    if (!queue.contains(id)) continue;
    Applicant job{&id, &queue.at(id), loan, now};
    if (loan.coordinator && (keeps_a_leaving_node(loan, nodes) || silent.contains(id)))
      take_back(job);
    after[id] = std::move(job.loan);
  }
  return after;
}

}  // namespace harrow::schedule
