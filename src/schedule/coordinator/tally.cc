#include "schedule/coordinator/tally.h"

#include <algorithm>
#include <cmath>

#include "schedule/coordinator/job_book.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

Tally::Tally(CoordinatedJob& job, const Claim& claim)
    : job_(job), may_begin_again_(claim.fallback || may_well_begin_again(claim.if_in_doubt)) {
  const std::uint64_t ranges = job.shape.ranges();
  for (const auto& [begin, end] : claim.done.runs) {
    for (auto run = begin / ranges; run * ranges < end; ++run) {
      const TaskSet of_run{{{std::max(begin, run * ranges), std::min(end, (run + 1) * ranges)}}};
      runs_[run] = {runs_[run].slices + slices_in(job.shape, of_run), true};
    }
  }
}

void Tally::add(std::uint64_t task) {
  runs_[task / job_.shape.ranges()].slices += slices_in(job_.shape, task);
}

void Tally::remove(std::uint64_t task) {
  std::uint64_t& slices = runs_[task / job_.shape.ranges()].slices;
  HARROW_CHECK(slices >= slices_in(job_.shape, task));
  slices -= slices_in(job_.shape, task);
}

void Tally::note_step(std::uint64_t task, std::uint64_t step) {
  runs_[task / job_.shape.ranges()].has_invariants |= step >= job_.shape.invariant_steps;
}

// Every gang does the invariant steps, but they count once in each run.
Headway Tally::done() const {
  const JobShape& shape = job_.shape;
  const Headway invariants{0, static_cast<double>(shape.invariant_steps), shape.invariant_work};
  Headway total;
  const auto count = [&](double steps, double work) {
    total.steps += steps;
    total.work += work;
  };
  std::map<std::uint64_t, Headway> invariants_done;
  for (const auto& [run, its] : runs_) {
    if (its.has_invariants) invariants_done[run] = invariants;
    count(its.slices * shape.slice_steps, its.slices * (1 - invariants.work) / shape.slices);
  }
  for (const auto& [epoch, gang] : job_.gangs) {
    if (!gang.has_task() || gang.duplicate) continue;
    const Headway own = gang.headway();
    const std::uint64_t run = own.task / shape.ranges();
    Headway& most = invariants_done[run];
    most.steps = std::clamp(own.steps, most.steps, invariants.steps);
    most.work = std::clamp(own.work, most.work, invariants.work);
    // Only a search for eigenvalues outlasts its run's work. It then counts as half done.
    const double work = own.work > 1.01 ? 0.5 : own.work;
    count(std::fdim(own.steps, invariants.steps), std::fdim(work, invariants.work));
  }
  for (const auto& [run, most] : invariants_done) count(most.steps, most.work);
  return total;
}

void Tally::record() const {
  const Headway now = done();
  const double work = job_.shape.work_of_runs();
  Progress& progress = job_.progress;
  const std::uint64_t steps = progress.steps_shown(static_cast<std::uint64_t>(now.steps));
  progress.steps_done = std::max(progress.steps_done, steps);
  progress.work_left = std::fdim(work, now.work);
  const double from = progress.first_attempt.fraction;
  const double to = may_begin_again_ ? std::lerp(from, 1, kFractionOfFirstPlan) : 1;
  const double fraction = std::lerp(from, to, 1 - progress.work_left / work);
  progress.fraction_done =
      std::max(progress.fraction_done, std::min(fraction, kMostFractionBeforeTheEnd));
}

}  // namespace harrow::schedule
