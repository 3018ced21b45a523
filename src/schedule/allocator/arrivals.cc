#include "schedule/allocator/arrivals.h"

namespace harrow::schedule {

void leave_room_for_arrivals(std::vector<Applicant>& jobs, const Loans& before, std::size_t nodes,
                             const Planners& planners) {
  // A job shows in the ledger a moment before its planner is known to be free.
  const std::size_t just_accepted =
      std::ranges::count_if(jobs, [&](const Applicant& job) { return !before.contains(*job.id); });
  if (planners.size() <= just_accepted) return;
  const std::size_t admitted =
      std::ranges::count_if(jobs, [](const Applicant& job) { return job.target > 0; });
  const std::size_t share =
      nodes / (admitted + kSharesPerArrival * (planners.size() - just_accepted));
  for (Applicant& job : jobs) {
    if (job.now - job.entry->accepted_at < kLongestWaitForArrivals && !job.recovering())
      job.target = std::min(job.target, std::max({share, job.need(), job.held()}));
  }
}

}  // namespace harrow::schedule
