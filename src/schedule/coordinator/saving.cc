// When a gang saves: by the clock, to be formed anew, because a member's node is about to stop, or
// for a backup.
//
// Every gang that has unsaved work saves it, with two exceptions. A duplicate's work is its
// original's. And all gangs of a run compute the same invariant steps, so one checkpoint serves
// them all: of those that are in these steps, exactly one saves by the clock.
#include <algorithm>
#include <ranges>

#include "schedule/coordinator/saved_work.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

// The interval bounds the work that is unsaved, and a gang that waits for its disk adds none.
Seconds SavedWork::checkpoint_interval(const Gang& gang) const {
  const JobCosts& costs = job_.progress.costs;
  const Seconds gang_time = (costs.computing + costs.waiting + costs.checkpointing) / gang.size();
  Seconds interval = policy_.interval(gang_time, job_.progress.recoveries, gang.size());
  // A long calm must not hide a stream of failures that has just begun.
  if (const Breaks& lately = job_.progress.breaks; lately.count > 0) {
    const Seconds stretch = std::chrono::abs(job_.wall_time() - lately.first_at);
    interval = std::min(interval, policy_.interval(stretch, lately.count, gang.size()));
  }
  return interval + gang.held_up;
}

// The oldest does, so that the duty seldom moves, unless it lags another by over an interval.
void SavedWork::choose_savers() {
  std::map<std::uint64_t, std::vector<Gang*>> sharing;  // By slot, the oldest first.
  for (auto& [epoch, gang] : job_.gangs) {
    gang.leaves_saving_to_another = false;
    if (gang.has_task() && !gang.duplicate && gang.step < job_.shape.invariant_steps)
      sharing[invariant_slot(gang.assignment.task)].push_back(&gang);
  }
  for (const auto& [slot, gangs] : sharing) {
    const Gang& furthest = *std::ranges::max(gangs, {}, &Gang::step);
    const auto keeps_up = [&](const Gang* gang) {
      const Seconds worked = job_.now - furthest.assigned_at;
      return gang->step == furthest.step ||
             worked * (furthest.step - gang->step) <=
                 checkpoint_interval(furthest) * (furthest.step - furthest.first_step);
    };
    const auto saver = std::ranges::find_if(gangs, keeps_up);
    HARROW_CHECK(saver != gangs.end());
    for (Gang* gang : gangs) gang->leaves_saving_to_another = gang != *saver;
  }
  for (auto& [epoch, gang] : job_.gangs) {
    const bool has_nothing_to_save = !gang.has_task() || gang.duplicate || gang.is_starting() ||
                                     gang.step < saved_step(gang.assignment.task);
    if (has_nothing_to_save || gang.leaves_saving_to_another) gang.unsaved_since = job_.now;
  }
}

// One that is due may wait a second interval for a narrow place.
bool SavedWork::is_overdue(const Gang& gang) const {
  return job_.now - std::max(gang.unsaved_since, gang.saved_at) >
         2 * checkpoint_interval(gang) + policy_.regroup_time() + kOverdueSave;
}

void SavedWork::add_saving(const Gang& gang, Order& order) const {
  // One that seems about to end need not save. But steps say little of the time of a long
  // operation.
  const Seconds until_its_end = job_.now - gang.retiring_since + gang.time_left(job_.now);
  const bool stops = gang.retiring && until_its_end > policy_.regroup_time();
  const bool is_asked = backup_.awaits(gang, job_.now);
  order.checkpoint_interval = stops ? Seconds{0} : checkpoint_interval(gang);
  if (gang.duplicate || (gang.leaves_saving_to_another && !stops))
    order.checkpoint_interval = Seconds::max();
  if (is_asked) order.checkpoints_wanted = gang.checkpoints + 1;
  order.in_haste = is_asked || (stops && (gang.awaited_since || !gang.leaving.empty()));
  order.without_disk = gang.without_disk;
  order.leaving = gang.leaving;
}

SaveState SavedWork::answer(const SaveRequest& request) {
  backup_.renew(request, job_.gangs, job_.now);
  const auto gangs = std::views::values(job_.gangs);
  const auto is_awaited = [&](const Gang& gang) { return backup_.awaits(gang, job_.now); };
  if (std::ranges::any_of(gangs, is_awaited) || !book_.checkpoints_are_committed()) {
    return SaveState::kSaving;
  }
  // Within one long operation, the steps do not tell.
  const auto has_failed = [&](const Gang& gang) {
    const auto step = backup_.step_to_save(gang);
    return step && (saved_step(gang.assignment.task) < *step || !job_.progress.unsaved.empty());
  };
  return std::ranges::any_of(gangs, has_failed) ? SaveState::kFailed : SaveState::kSaved;
}

}  // namespace harrow::schedule
