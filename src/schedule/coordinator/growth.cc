#include "schedule/coordinator/growth.h"

#include <algorithm>
#include <ranges>

#include "schedule/coordinator/job_book.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

bool repays(Seconds time, const Gang& gang, std::size_t size, Seconds cost) {
  return time * (1 - static_cast<double>(gang.size()) / size) > kGainPerCostOfGrowth * cost;
}

}  // namespace

Seconds Growth::run_time() const {
  const JobCosts& costs = job_.progress.costs;
  const Seconds predicted = job_.shape.work / job_.shape.work_of_runs();
  return (costs.computing + costs.waiting + kWeightOfPrediction * predicted) /
         (costs.work + kWeightOfPrediction);
}

// Steps differ widely in length, so they count only where work does not: a search for eigenvalues
// outlasts the work of its run.
Seconds Growth::time_left(const Gang& gang) const {
  // A first step that takes minutes has a pace too, once it is under way.
  if (!gang.has_task() ||
      (gang.step <= gang.first_step && gang.within_long_step <= gang.starting_point()))
    return {};
  const JobShape& shape = job_.shape;
  const double share = static_cast<double>(slices_in(shape, gang.assignment.task)) / shape.slices;
  const double done = gang.headway().work, all = std::lerp(shape.invariant_work, 1, share);
  return done > 0 && done < all ? run_time() * (all - done) / gang.size()
                                : gang.time_left(job_.now);
}

bool Growth::pays(const Gang& gang, std::size_t size) const {
  return size > gang.size() && pays(gang, size, time_left(gang));
}

bool Growth::pays(const Gang& gang, std::size_t size, Seconds left) const {
  return !gang.duplicate && size >= kNoticeable * gang.size() &&
         repays(left, gang, size, saved_.policy().time_to_grow(1.0 * size / gang.size()));
}

bool Growth::next_task_starts_afresh(const Gang& gang) const {
  TaskSet tasks = job_.tasks_to_give(&gang);
  return !tasks.empty() &&
         saved_.invariant_slot(tasks.take_first()) != saved_.invariant_slot(gang.assignment.task);
}

bool Growth::pays_between_tasks(const Gang& gang) const {
  if (gang.size() >= job_.shape.gang_size || !next_task_starts_afresh(gang)) return false;
  const std::size_t idle = std::ranges::count_if(job_.idle_nodes(), [&](const Borrowed& one) {
    return !job_.faults.excluded().suspects(one.node);
  });
  const std::size_t size = std::min<std::size_t>(job_.shape.gang_size, gang.size() + idle);
  return repays(run_time() / job_.shape.ranges() / gang.size(), gang, size, kRegroupTime);
}

Rank Growth::least_step() const {
  const JobShape& shape = job_.shape;
  Rank least = job_.tasks_to_give().empty() ? shape.gang_size : shape.usual_nodes();
  for (const auto& [epoch, gang] : job_.gangs) {
    if (least > 1 && gang.size() < shape.gang_size) least = std::min(least, least_step(gang));
  }
  return least;
}

Rank Growth::least_step(const Gang& gang) const {
  // One that is about to be formed anew takes in any nodes at no cost.
  const Seconds left = time_left(gang);
  const bool has_pace = left > Seconds{};
  if (gang.retiring ||
      (has_pace && left < saved_.policy().regroup_time() && next_task_starts_afresh(gang)))
    return 1;
  const auto steps = std::views::iota(Rank{1}, job_.shape.gang_size);
  const auto is_too_small = [&](Rank step) {
    return !pays(gang, gang.size() + step, has_pace ? left : run_time());
  };
  return 1 + (std::ranges::partition_point(steps, is_too_small) - steps.begin());
}

}  // namespace harrow::schedule
