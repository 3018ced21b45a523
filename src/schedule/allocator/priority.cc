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

// Exclusions and rests do not count, or the order would change with each.
bool could_run(const Applicant& job, const Capacity& capacity) {
  return capacity.with_memory_for(job) >= job.need() && !job.demand().lacks_input;
}

// Among jobs that came together, the least work goes first.
auto by_age(const Place& one) {
  return std::tuple(one.due, one.job->entry->shape.work, std::string_view(one.job->id->value));
}

// A job that has been stopped once is passed by no newer one. Or short jobs, each due before it,
// could keep it from resuming for minutes.
void keep_behind_stopped_jobs(std::vector<Place>& places) {
  std::ranges::sort(places, {}, [](const Place& one) {
    return std::pair(one.job->entry->accepted_at, by_age(one));
  });
  WallTime earliest{};
  for (Place& one : places) {
    one.due = std::max(one.due, earliest);
    if (one.job->loan.stopped_at != WallTime{}) earliest = one.due + std::chrono::milliseconds(1);
  }
}

// A job that has preempted another may turn out to be no shorter, or to have had its turn only
// while a third was there.
bool keeps_its_lead(const Applicant& preemptor, const Applicant& victim) {
  return preemptor.loan.resumed || !victim.long_preempted() ||
         kWaitPerRunTime * preemptor.time_left() < victim.time_left();
}

// Whether a job would only stop a preempted one again, and can end before that is due to go on.
bool uses_the_pause(const Applicant& job, const Applicant& victim) {
  const Seconds pause = victim.loan.stopped_at + kResumePatience - victim.now;
  return job.entry->accepted_at <= victim.loan.stopped_at &&
         job.time_left() < std::min(pause, victim.time_left() / kWaitPerRunTime);
}

void let_short_jobs_use_pauses(std::vector<Place>& places) {
  for (auto next = places.begin(); next != places.end(); ++next) {
    const Applicant& victim = *next->job;
    if (!victim.preempted() || victim.running()) continue;
    for (auto later = next + 1; later != places.end(); ++later) {
      if (uses_the_pause(*later->job, victim)) next = std::rotate(next, later, later + 1);
    }
  }
}

}  // namespace

void sort_by_priority(std::vector<Applicant>& jobs, const Capacity& capacity) {
  std::vector<Place> places;
  std::map<std::string_view, Applicant*> unplaced;
  for (Applicant& job : jobs) {
    places.push_back({&job, is_resuming(job), due_to_start(job, capacity)});
    job.due = job.interrupted() ? due_to_resume(job) : places.back().due;
    if (job.preempted()) job.due = std::min(job.due, job.loan.stopped_at + kResumePatience);
    unplaced[job.id->value] = &job;
  }
  keep_behind_stopped_jobs(places);
  std::ranges::sort(places, {}, [&](const Place& one) {
    return std::pair(-std::int64_t{one.job->entry->priority}, by_age(one));
  });
  OwnerNodes owners;
  for (Place& one : places) {
    std::size_t& nodes = owners[one.job->entry->owner];
    one.turn = nodes;
    if (could_run(*one.job, capacity)) nodes += one.job->entry->shape.usual_nodes();
  }
  std::ranges::sort(places, {}, [&](const Place& one) {
    return std::tuple(!one.resuming, one.turn, by_age(one));
  });
  let_short_jobs_use_pauses(places);

  std::vector<Applicant> sorted;
  sorted.reserve(jobs.size());
  for (const Place& one : places) {
    const std::size_t place = sorted.size();
    for (auto next = unplaced.extract(one.job->id->value); next;) {
      const Applicant& job = *sorted.insert(sorted.begin() + place, std::move(*next.mapped()));
      const auto preemptor = unplaced.find(job.loan.preempted_by.value_or(JobId{}).value);
      if (preemptor == unplaced.end() || !keeps_its_lead(*preemptor->second, job)) break;
      next = unplaced.extract(preemptor);
    }
  }
  HARROW_CHECK(sorted.size() == jobs.size());
  jobs = std::move(sorted);
}

}  // namespace harrow::schedule
