#include "schedule/allocator/offers.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

std::set<Digest> fitting_plans(const Applicant& job, const Capacity& capacity) {
  std::set<Digest> fitting;
  for (const Attempt& kept : job.demand().kept) {
    GangCapacity all(kept.shape);
    for (const auto& [id, node] : capacity.nodes()) all.add(node.profile.memory_cap);
    if (all.holds_job()) fitting.insert(kept.plan);
  }
  return fitting;
}

bool could_grow(const Applicant& job) {
  return job.entry->following && job.entry->following->keeps_work && job.running();
}

// A layout may have left nodes to spare.
bool is_far_more(std::size_t nodes, const Applicant& job) {
  const std::size_t planned_for = job.entry->following->planned_for;
  const bool has_spared = job.held() < planned_for && job.held() + kFaultyNodes >= planned_for;
  const std::size_t used = has_spared ? job.held() : planned_for;
  return nodes > planned_for && nodes >= kGrowthToFollow * used;
}

}  // namespace

bool has_outgrown(const Applicant& job, const Capacity& capacity) {
  return job.entry->following && job.loan.paused && capacity.live() >= kLeastNodesToFollow &&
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
    job.loan.fitting_plans = fitting_plans(job, capacity);
    const bool grows = could_grow(job) && idle > 0 && is_far_more(job.held() + idle, job);
    job.loan.offer = grows || has_outgrown(job, capacity) ? cluster : ClusterSize{};
  }
}

}  // namespace harrow::schedule
