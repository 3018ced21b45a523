#include "schedule/allocator/arrivals.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// A gang does not regroup for one node more, so it starts at a size that sends fewer bytes.
std::size_t aligned_up(std::size_t size, const JobShape& shape) {
  const auto next = std::ranges::lower_bound(shape.aligned_sizes, size);
  return next != shape.aligned_sizes.end() && *next <= (1 + kMostAlignment) * size ? *next : size;
}

}  // namespace

std::size_t count_arrivals(const std::vector<Applicant>& jobs, const Loans& before,
                           const Planners& planners) {
  // A job shows in the ledger a moment before its planner is known to be free.
  const std::size_t just_accepted =
      std::ranges::count_if(jobs, [&](const Applicant& job) { return !before.contains(*job.id); });
  return planners.size() - std::min(planners.size(), just_accepted);
}

void leave_room_for_arrivals(std::vector<Applicant>& jobs, const Loans& before, std::size_t nodes,
                             const Planners& planners) {
  const std::size_t arrivals = count_arrivals(jobs, before, planners);
  if (arrivals == 0) return;
  const std::size_t admitted =
      std::ranges::count_if(jobs, [](const Applicant& job) { return job.target > 0; });
  const std::size_t share = nodes / (admitted + kSharesPerArrival * arrivals);
  for (Applicant& job : jobs) {
    if (job.now - job.entry->accepted_at >= kLongestWaitForArrivals || job.recovering()) continue;
    if (job.entry->shape.has_chosen_size) continue;
    const std::size_t most = aligned_up(std::max(share, job.need()), job.entry->shape);
    job.target = std::min(job.target, std::max(most, job.held()));
  }
}

}  // namespace harrow::schedule
