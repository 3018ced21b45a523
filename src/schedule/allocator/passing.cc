#include "schedule/allocator/passing.h"

#include "schedule/tunables.h"

namespace harrow::schedule {

WallTime due_at(const Applicant& job, const Capacity& capacity) {
  const double nodes = std::max(1.0, std::min<double>(job.most(), capacity.at_once()));
  const Seconds in_proportion = kWaitPerRunTime * job.demand().remaining_work / nodes;
  return job.entry->accepted_at + std::clamp(in_proportion, kLeastQueuePatience, kQueuePatience);
}

std::set<const Applicant*> jobs_that_passed(const Applicant& job,
                                            const std::vector<Applicant>& jobs,
                                            const Capacity& capacity, WallTime now) {
  const bool started = job.demand().started;
  const WallTime patience_ends =
      (started ? job.loan.stopped_at : job.entry->accepted_at) + kQueuePatience;
  if (job.loan.running_since || now <= patience_ends) return {};
  // A job that has made way must not take its nodes back from the one that it did so for.
  const WallTime due = started ? patience_ends : due_at(job, capacity);

  const std::string_view owner = job.entry->owner;
  OwnerNodes in_turn;
  std::vector<const Applicant*> later;
  for (const Applicant& other : jobs) {
    if (!other.running()) continue;
    const bool outranks =
        other.entry->owner == owner && other.entry->priority > job.entry->priority;
    if (!outranks && other.entry->accepted_at > job.entry->accepted_at &&
        other.loan.running_since > due) {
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
