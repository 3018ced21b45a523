#include "schedule/allocator/coordinator_places.h"

#include <tuple>
#include <utility>

#include "schedule/tunables.h"

namespace harrow::schedule {

void depose_coordinator(Loan& loan) {
  if (!loan.coordinator) return;
  loan.deposed[*std::exchange(loan.coordinator, std::nullopt)] = loan.number + 1;
  if (loan.deposed.size() <= kFaultyNodes) return;
  loan.deposed.erase(
      std::ranges::min_element(loan.deposed, {}, [](const auto& one) { return one.second; }));
}

// On one of the job's own nodes if possible: that spreads coordinators, and a failure that strikes
// one would have stopped a gang of the job anyway. A job with no nodes needs a coordinator only to
// stop excluding nodes, or resting, in due time, or to ask for a plan. The newest release is
// preferred, since it can mend the work of an older one.
void place_coordinators(std::vector<Applicant>& jobs, const Capacity& capacity,
                        const NodeId& allocator) {
  std::map<NodeId, std::size_t> duties;
  for (const Applicant& job : jobs) {
    if (job.loan.coordinator) ++duties[job.loan.coordinator->id];
  }
  for (Applicant& job : jobs) {
    if (job.loan.coordinator) continue;
    std::vector<NodeRef> candidates;
    for (const Borrowed& borrowed : job.loan.nodes) candidates.push_back(borrowed.node);
    const bool has_business =
        !job.demand().excluded.empty() || job.demand().resting || job.loan.offer.nodes > 0;
    if (candidates.empty() && !has_business) continue;
    const auto deposed_at = [&](const NodeRef& node) {
      return job.loan.deposed.contains(node) ? job.loan.deposed.at(node) : 0;
    };
    const auto doubtful = [&](const NodeRef& node) {
      return deposed_at(node) + capacity.doubt(job, node) > 0;
    };
    if (std::ranges::all_of(candidates, doubtful)) {
      for (const auto& [id, node] : capacity.nodes()) candidates.push_back(ref_of(node));
    }
    if (candidates.empty()) continue;
    job.loan.coordinator = std::ranges::min(candidates, {}, [&](const NodeRef& node) {
      // A coordinator may have excluded every other node before it fell silent.
      return std::tuple(deposed_at(node), job.excludes(node), capacity.doubt(job, node),
                        ~capacity.nodes().at(node.id).profile.format, node.id == allocator,
                        duties[node.id]);
    });
    job.loan.placement = job.loan.number + 1;
    ++duties[job.loan.coordinator->id];
  }
}

}  // namespace harrow::schedule
