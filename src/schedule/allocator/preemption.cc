#include "schedule/allocator/preemption.h"

#include <tuple>

#include "plan/tunables.h"
#include "schedule/allocator/passing.h"
#include "schedule/allocator/suspects.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

Seconds least_stint(const Applicant& job) {
  return kStintPerYieldTime * yield_time(job.entry->shape);
}

void end_stint(Loan& loan, WallTime now) {
  if (loan.running_since) loan.stopped_at = now;
  loan.running_since.reset();
}

Seconds time_left(const Applicant& job) {
  return job.time_on(job.held());
}

bool ends_soon(const Applicant& job) {
  return time_left(job) <= least_stint(job);
}

// A resume cannot wait for whole stints: one may be longer than the promise, and each job that
// starts meanwhile begins another. But a job that has been stopped before gets the time to read its
// checkpoint and go on, or one that fails again and again would keep it from ever ending.
bool has_run_long_enough(const Applicant& holder, const Applicant& waiting, WallTime now) {
  if (!waiting.urgent()) return holder.stint(now) > least_stint(holder);
  return holder.loan.stopped_at == WallTime{} ||
         holder.stint(now) > yield_time(holder.entry->shape);
}

// A first save is no reason to stop a job that others have only just made way for.
bool was_lately_struck(const Applicant& job, WallTime now) {
  return job.recovering() || (job.loan.resumed && job.stint(now) < kVainTriesTime);
}

bool is_late_to_resume(const Applicant& job, WallTime now) {
  if (job.running() || job.stranded() || !job.owed_a_resume()) return false;
  const Seconds resuming = std::max(job.entry->shape.resume_time, kFailureNoticeTime);
  const WallTime stopped_at = job.loan.running_since ? now : job.loan.stopped_at;
  const WallTime since = std::min(stopped_at, job.demand().held_up_since.value_or(now));
  return now - since + resuming >= kStruckPatience;
}

class Preemption {
 public:
  Preemption(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now)
      : jobs_(jobs), capacity_(capacity), now_(now) {
    for (Applicant& job : jobs) {
      if (!job.running()) continue;
      needed_ += job.need();
      owners_[job.entry->owner] += job.need();
      taken_.merge(job.kept_at(job.need()));
      candidates_.push_back(&job);
    }
    std::ranges::stable_sort(candidates_, std::greater(), [&](const Applicant* job) {
      return std::tuple(owners_[job->entry->owner], -std::int64_t{job->entry->priority},
                        time_left(*job));
    });
  }

  // From those that took its nodes, and before long from any. A promise is at stake, so their
  // predicted ends do not count. Those that make way are owed no resume, so they do not strike
  // back. One that is itself recovering is the last to, since it is owed the same.
  bool for_a_resume(const Applicant& job) {
    const bool just_stopped = job.loan.running_since.has_value();
    const auto took_its_nodes = [&](const Applicant& other) {
      return other.loan.running_since >= job.loan.stopped_at && !was_lately_struck(other, now_);
    };
    if (!just_stopped && make_room(job, Yield::kBriefly, took_its_nodes)) return true;
    // Struck jobs are served in turn, so any of them can be the one that is late.
    const auto is_late = [&](const Applicant& one) { return is_late_to_resume(one, now_); };
    // It would be late, too, if it first had to find out about another job's suspect.
    const bool would_be_late = job.urgent() && !job.suspects_of_others.empty();
    if (!would_be_late && std::ranges::none_of(jobs_, is_late)) return false;
    std::ranges::stable_sort(candidates_, std::greater(), [&](const Applicant* one) {
      return std::pair(!was_lately_struck(*one, now_), one->entry->accepted_at);
    });
    return make_room(job, Yield::kBriefly, [](const Applicant&) { return true; });
  }

  // For a job that goes first, and is only waiting for nodes to be given back.
  void keep_room_for(const Applicant& job) {
    if (capacity_.has_nodes_for(job, needed_)) needed_ += job.need();
  }

  // They have already been wrong about their ends, so those do not count here either.
  bool for_a_job_that_was_passed(const Applicant& job) {
    const std::set<const Applicant*> passed = jobs_that_passed(job, jobs_, now_);
    return make_room(job, Yield::kBriefly,
                     [&](const Applicant& other) { return passed.contains(&other); });
  }

  bool for_a_short_job(const Applicant& job) {
    const Seconds tolerable = kWaitPerRunTime * job.time_on(job.need());
    if (wait_of(job) < std::max(kLeastQueuePatience, tolerable)) return false;
    return make_room(job, Yield::kBriefly, [&](const Applicant& other) {
      return !ends_soon(other) && time_left(other) > tolerable;
    });
  }

  // The larger of two owners' shares always falls, so they cannot take turns at this.
  bool for_a_fair_share(const Applicant& job) {
    if (wait_of(job) < kQueuePatience) return false;
    OwnerNodes owners = owners_;
    const std::size_t share = owners[job.entry->owner] + job.need();
    return make_room(job, Yield::kItsPlace, [&](const Applicant& other) {
      if (ends_soon(other)) return false;
      if (other.entry->owner == job.entry->owner) {
        return other.entry->priority < job.entry->priority;
      }
      std::size_t& held = owners[other.entry->owner];
      if (held <= std::max(share, other.need())) return false;
      held -= other.need();
      return true;
    });
  }

 private:
  bool holds_a_node_for(const Applicant& holder, const Applicant& waiting) const {
    return std::ranges::any_of(holder.loan.nodes, [&](const Borrowed& one) {
      return capacity_.would_serve(waiting, one.node);
    });
  }

  Seconds wait_of(const Applicant& job) const {
    return job.loan.expected_start.value_or(now_) - now_;
  }

  // All or nothing.
  template <typename Yields>
  bool make_room(const Applicant& job, Yield how, Yields yields) {
    std::vector<Applicant*> chosen;
    std::size_t needed = needed_;
    std::set<NodeId> taken = taken_;
    taken.merge(capacity_.idle_but_shunned_by(job));
    const bool nodes_differ = capacity_.caps_differ() || capacity_.disks_matter_to(job);
    const auto has_room = [&] {
      return capacity_.has_nodes_for(job, needed) &&
             (!nodes_differ || capacity_.has_room_beside(job, taken));
    };
    for (Applicant* other : candidates_) {
      if (!has_run_long_enough(*other, job, now_) || !holds_a_node_for(*other, job)) continue;
      if (!yields(*other)) continue;
      if (has_room()) break;
      chosen.push_back(other);
      needed -= other->need();
      for (const Borrowed& one : other->loan.nodes) taken.erase(one.node.id);
    }
    if (chosen.empty() || !has_room()) return false;
    for (Applicant* other : chosen) {
      other->recall_down_to(0);
      end_stint(other->loan, now_);  // Even if it is lent other nodes in this same round.
      other->loan.yield = how;
      other->loan.on_trial = false;
      other->loan.made_way_for = other->loan.yielding_to = *job.id;
    }
    return true;
  }

  const std::vector<Applicant>& jobs_;
  const Capacity& capacity_;
  const WallTime now_;
  std::size_t needed_ = 0;  // By the running jobs together.
  std::set<NodeId> taken_;  // Which nodes those are.
  OwnerNodes owners_;
  std::vector<Applicant*> candidates_;  // Those that should yield soonest come first.
};

}  // namespace

Seconds yield_time(const JobShape& shape) {
  return kRegroupTime + 2 * std::max(Seconds{0}, shape.resume_time - kFailureNoticeTime);
}

bool preempt(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now) {
  // Each struck job has its own minute, so none waits for another to resume.
  std::optional<Preemption> for_resumes;
  std::size_t struck = 0;
  for (const Applicant& job : jobs) {
    if (job.running() || job.stranded() || !job.owed_a_resume()) continue;
    if (!for_resumes) for_resumes.emplace(jobs, capacity, now);
    if (for_resumes->for_a_resume(job)) return true;
    for_resumes->keep_room_for(job);
    if (++struck == kStruckJobsPerRound) break;
  }
  if (struck > 0) return false;

  std::vector<const Applicant*> waiting;
  for (const Applicant& job : jobs) {
    if (job.running() || job.stranded()) continue;
    // These would take the nodes first.
    if (job.favoured || job.interrupted()) {
      return Preemption(jobs, capacity, now).for_a_job_that_was_passed(job);
    }
    if (waiting.size() < kJobsPerRound) waiting.push_back(&job);
  }
  if (waiting.empty()) return false;
  Preemption preemption(jobs, capacity, now);
  return preemption.for_a_job_that_was_passed(*waiting.front()) ||
         preemption.for_a_fair_share(*waiting.front()) ||
         std::ranges::any_of(waiting, [&](auto* job) { return preemption.for_a_short_job(*job); });
}

void favour(std::vector<Applicant>& jobs) {
  for (Applicant& job : jobs) {
    std::optional<JobId>& other = job.loan.yielding_to;
    if (!other) continue;
    const auto found = std::ranges::find(jobs, *other, [](Applicant& one) { return *one.id; });
    if (found == jobs.end() || found->running() || found->stranded()) {
      other.reset();
    } else {
      found->favoured = true;
    }
  }
}

void note_stints(std::vector<Applicant>& jobs, WallTime now) {
  for (Applicant& job : jobs) {
    Loan& loan = job.loan;
    if (!job.running()) {
      end_stint(loan, now);
      continue;
    }
    if (!loan.running_since) {
      loan.running_since = now;
      loan.resumed = job.urgent();
      loan.yielding_to.reset();
    }
    loan.displaced = false;
    follow_trial(job);
  }
}

}  // namespace harrow::schedule
