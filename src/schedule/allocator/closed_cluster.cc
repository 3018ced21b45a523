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
  loan.reason = "it was stopped while the cluster was closed";
  job.note_stop();
  ++loan.number;
}

}  // namespace

Loans allocate_while_closed(const Queue& queue, const Loans& before, const Nodes& nodes,
                            WallTime now, const std::set<JobId>& silent) {
  const bool one_leaves =
      std::ranges::any_of(nodes, [](const auto& one) { return one.second.profile.leaving; });
  Loans after;
  for (const auto& [id, loan] : before) {
    if (!queue.contains(id)) continue;
    Applicant job{&id, &queue.at(id), loan, now};
    if (loan.coordinator && (one_leaves || silent.contains(id))) take_back(job);
    after[id] = std::move(job.loan);
  }
  return after;
}

}  // namespace harrow::schedule
