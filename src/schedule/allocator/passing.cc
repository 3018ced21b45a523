#include "schedule/allocator/passing.h"

#include "schedule/tunables.h"

namespace harrow::schedule {

WallTime due_at(const Applicant& job, const Capacity& capacity) {
  const double nodes = std::max(1.0, std::min<double>(job.most(), capacity.at_once()));
  const Seconds in_proportion = kWaitPerRunTime * job.demand().remaining_work / nodes;
  return job.entry->accepted_at + std::clamp(in_proportion, kLeastQueuePatience, kQueuePatience);
}

std::set<const Applicant*> jobs_that_passed(const Applicant& job,
                                            const std::vector<Applicant>& jobs, WallTime now) {
  const WallTime waits_since = job.demand().started ? job.loan.stopped_at : job.entry->accepted_at;
  const bool patient = job.loan.yield != Yield::kBriefly && now <= waits_since + kQueuePatience;
  if (job.loan.running_since || patient) return {};

  const std::string_view owner = job.entry->owner;
  OwnerNodes in_turn;
  std::vector<const Applicant*> later;
  for (const Applicant& other : jobs) {
    if (!other.running()) continue;
    const bool outranks =
        other.entry->owner == owner && other.entry->priority > job.entry->priority;
    // Nodes are taken back only from later jobs, and never from the one that they were given up
    // for. So no two jobs take turns.
    if (!outranks && other.entry->accepted_at > job.entry->accepted_at &&
        other.loan.running_since >= waits_since && job.loan.made_way_for != *other.id) {
      later.push_back(&other);
    } else {
      in_turn[other.entry->owner] += other.need();
    }
  }
  // An owner who holds fewer nodes has the next turn, however late the job came.
  std::set<const Applicant*> passed;
  for (const Applicant* other : later) {
    if (std::size_t& held = in_turn[other->entry->owner]; held < in_turn[owner]) {
      held += other->need();
    } else {
      passed.insert(other);
    }
  }
  return passed;
}

}  // namespace harrow::schedule
