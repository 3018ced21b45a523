#include "schedule/allocator/offers.h"

#include "schedule/tunables.h"

namespace harrow::schedule {

bool has_outgrown(const Applicant& job, const Capacity& capacity) {
  return job.entry->following && job.loan.paused && job.needs_gang() &&
         capacity.live() >= kLeastNodesToFollow &&
         capacity.usable_by(job) == capacity.with_memory_for(job);
}

void make_offers(std::vector<Applicant>& jobs, const Capacity& capacity) {
  ClusterSize cluster{static_cast<Rank>(capacity.live())};
  for (const auto& [id, node] : capacity.nodes()) cluster.memory += node.profile.memory_cap;
  std::size_t idle = capacity.live();
  for (const Applicant& job : jobs) {
    idle -= std::min(idle, job.held() + job.loan.recalled.size());
    if (!job.running() && !job.stranded()) idle = 0;
  }
  for (Applicant& job : jobs) {
    const std::optional<Following>& following = job.entry->following;
    const bool could_grow = following && following->keeps_work && job.running() && idle > 0 &&
                            job.held() + idle >= kGrowthToFollow * following->planned_for;
    job.loan.offer = could_grow || has_outgrown(job, capacity) ? cluster : ClusterSize{};
  }
}

}  // namespace harrow::schedule
