#include "schedule/allocator/priority.h"

#include <tuple>

#include "plan/tunables.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

struct Place {
  Applicant* job = nullptr;
  bool resuming = false;
  WallTime due{};
  std::size_t turn = 0;
};

bool is_resuming(const Applicant& job) {
  if (!job.running()) return job.interrupted();
  return !job.preempted() &&
         (job.recovering() || (job.loan.resumed && job.running_for() < kResumePatience));
}

WallTime due_to_start(const Applicant& job, const Capacity& capacity) {
  const JobShape& shape = job.entry->shape;
  const double most = 1.0 * shape.gang_size * shape.tasks();
  const Seconds predicted = shape.work / std::max(1.0, std::min(most, capacity.at_once()));
  // One that was wrongly taken for short loses the place that this gave it.
  const Seconds ran = job.loan.ran_for + job.running_for();
  const Seconds time = ran > kWaitPerRunTime * predicted ? ran : predicted;
  return job.entry->accepted_at + std::clamp(kWaitPerRunTime * time, kRegroupTime, kQueuePatience);
}

WallTime due_to_resume(const Applicant& job) {
  const WallTime stopped_at = job.loan.running_since ? job.now : job.loan.stopped_at;
  return std::min(stopped_at, job.demand().held_up_since.value_or(job.now)) + kResumePatience -
         std::max(job.entry->shape.resume_time, kFailureNoticeTime);
}

}  // namespace

void sort_by_priority(std::vector<Applicant>& jobs, const Capacity& capacity) {
  std::vector<Place> places;
  std::map<std::string_view, Applicant*> unplaced;
  for (Applicant& job : jobs) {
    places.push_back({&job, is_resuming(job), due_to_start(job, capacity)});
    job.due = job.interrupted() ? due_to_resume(job) : places.back().due;
    unplaced[job.id->value] = &job;
  }
  // Among jobs that came together, the least work goes first.
  const auto by_age = [](const Place& one) {
    return std::tuple(one.due, one.job->entry->shape.work, std::string_view(one.job->id->value));
  };
  std::ranges::sort(places, {}, [&](const Place& one) {
    return std::pair(-std::int64_t{one.job->entry->priority}, by_age(one));
  });
  OwnerNodes owners;
  for (Place& one : places) {
    std::size_t& nodes = owners[one.job->entry->owner];
    one.turn = std::exchange(nodes, nodes + one.job->entry->shape.min_nodes);
  }
  std::ranges::sort(places, {}, [&](const Place& one) {
    return std::tuple(!one.resuming, one.turn, by_age(one));
  });

  std::vector<Applicant> sorted;
  sorted.reserve(jobs.size());
  for (const Place& one : places) {
    const std::size_t place = sorted.size();
    for (auto next = unplaced.extract(one.job->id->value); next;) {
      const Loan& loan = sorted.insert(sorted.begin() + place, std::move(*next.mapped()))->loan;
      next = unplaced.extract(loan.preempted_by.value_or(JobId{}).value);
    }
  }
  HARROW_CHECK(sorted.size() == jobs.size());
  jobs = std::move(sorted);
}

}  // namespace harrow::schedule
