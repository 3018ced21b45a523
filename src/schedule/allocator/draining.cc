#include "schedule/allocator/draining.h"

namespace harrow::schedule {
namespace {

bool coordinator_must_move(const Loan& loan, const Nodes& nodes) {
  return loan.coordinator && nodes.at(loan.coordinator->id).profile.draining;
}

}  // namespace

std::optional<Nodes> without_draining(const Nodes& nodes) {
  const auto drains = [](const auto& entry) { return entry.second.profile.draining; };
  if (std::ranges::none_of(nodes, drains)) return std::nullopt;
  Nodes staying = nodes;
  std::erase_if(staying, drains);
  return staying;
}

void recall_draining(Applicant& job, const Nodes& nodes) {
  Loan& loan = job.loan;
  const bool moving = coordinator_must_move(loan, nodes);
  const bool was_running = loan.running_since && job.running();
  const auto recalled = std::erase_if(loan.nodes, [&](const Borrowed& borrowed) {
    if (!moving && !nodes.at(borrowed.node.id).profile.draining) return false;
    loan.recalled.push_back(borrowed.node);
    return true;
  });
  loan.displaced |= was_running && recalled > 0;
  if (moving && loan.recalled.empty()) loan.coordinator.reset();
}

void mention_drains(Applicant& job, std::size_t draining) {
  const bool held_up = job.loan.paused || job.demand().resting;
  if (!held_up || job.loan.reason.empty() || draining == 0) return;
  job.loan.reason =
      fmt::format("{} {} being drained, and apart from {} {}", format_count(draining, "node"),
                  draining == 1 ? "is" : "are", draining == 1 ? "that" : "those", job.loan.reason);
}

void hold_back_if_moving(Applicant& job, const Nodes& nodes) {
  if (!coordinator_must_move(job.loan, nodes)) return;
  job.target = 0;
  job.loan.reason =
      fmt::format("it is moving off node {}, which is being drained", job.loan.coordinator->id);
}

}  // namespace harrow::schedule
