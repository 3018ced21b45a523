// Backup tasks for stragglers, as in MapReduce. Once no range is pending, a range whose gang lags
// is also given to a second gang, a *duplicate*. The first of the two to finish ends the other in
// the same event, so only one sum is ever committed. A duplicate saves no checkpoints, and its
// failure does not count as an interruption.
//
// A gang that is late to resume may have a slow member, or a busy host or a wrong prediction. Only
// a comparison tells. If its other members wait for one, it goes on without that one. Otherwise it
// is raced by a duplicate, until either has resumed.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "plan/tunables.h"
#include "schedule/coordinator/coordinator.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

// A pace is a gang's time for a step. It is scaled to a run in double precision, so that no gang
// seems to lag merely because another runs in single precision.
void Coordinator::note_pace(Gang& gang) {
  if (gang.last_step <= gang.first_step) return;
  gang.last_pace =
      (now_ - gang.assigned_at) / (gang.last_step - gang.first_step) / work_of_run(gang);
  paces_.push_back(gang.last_pace);
  if (paces_.size() > kPacesKept) paces_.pop_front();
  std::vector<Seconds> sorted(paces_.begin(), paces_.end());
  std::ranges::sort(sorted);
  usual_pace_ = sorted[(sorted.size() - 1) / 2];
}

double Coordinator::work_of_run(const Gang& gang) const {
  return shape_.work_of_run(gang.assignment.task / shape_.ranges());
}

bool Coordinator::should_have_resumed(const Gang& gang) const {
  const Seconds due = std::max(kLateResume, shape_.resume_time - kFailureNoticeTime);
  return gang.has_task() && gang.assignment.resume_from && now_ - gang.assigned_at >= due;
}

// Unless a second reader of its checkpoint could make it later still. One member is hardly enough
// to keep the holders busy.
bool Coordinator::worth_racing(const Gang& gang) const {
  if (!should_have_resumed(gang) || !gang.is_starting()) return false;
  // A racer that could not reach the checkpoint would win by starting from an earlier point.
  if (absent_.contains(gang.assignment.resume_from->id)) return false;
  return gang.size() == 1 || gang.checkpoint_bytes() <= gang.size() * kQuickRestoreBytes;
}

std::vector<Rank> Coordinator::members_that_delay_resuming(const Gang& gang) const {
  if (!should_have_resumed(gang) || gang.broken_at || gang.duplicate) return {};
  const std::vector<Rank> slow = gang.slow_to_restore(shape_.sum_bytes);
  return faults_.could_blame(slow.size()) ? slow : std::vector<Rank>{};
}

void Coordinator::drop_members_that_delay_resuming() {
  for (auto& [epoch, gang] : gangs_) {
    const std::vector<Rank> slow = members_that_delay_resuming(gang);
    if (slow.empty() || twin_of(gang)) continue;
    const auto is_slow = [&](const GangMember& one) {
      return std::ranges::count(slow, &one - gang.members.data()) > 0;
    };
    if (!can_do_without(gang, is_slow)) continue;
    for (const Rank rank : slow) {
      gang.members[rank].failure =
          Failure{Failure::Kind::kOwn, "it is far slower than the others to restore its part"};
    }
    note_held_up(now_ - gang.assigned_at);
    return close_inquiry(epoch);
  }
}

// Steps differ in length, so only whole slices show that a gang lags. It is therefore credited with
// all of the slice that it is in, and with the time that forming takes.
bool Coordinator::worth_duplicating(const Gang& gang, Seconds pace) const {
  if (!gang.has_task() || gang.broken_at || gang.duplicate || gang.duplicated) return false;
  if (worth_racing(gang)) return true;
  if (paces_.empty()) return false;
  const Seconds spent =
      gang.members.front().heard_at - gang.assigned_at;  // On the steps we know of.
  const Seconds usual = usual_pace_ * work_of_run(gang);
  const std::uint64_t credited =
      std::min(gang.last_step, std::max(gang.step, shape_.invariant_steps) + shape_.slice_steps);
  if (spent < kLeastLag * usual * (credited - gang.first_step) + kRegroupTime) return false;

  const Seconds afresh =
      pace * work_of_run(gang) * (gang.last_step - saved_step(gang.assignment.task));
  const double done = std::max<std::uint64_t>(gang.step - gang.first_step, 1);
  const Seconds left = spent * ((gang.last_step - gang.step) / done);
  return left > kLeastLead * afresh + kRegroupTime;
}

// Those with the most left to do come first. `pace` is what a duplicate would take for a step.
std::vector<Epoch> Coordinator::laggards(Seconds pace) const {
  std::vector<Epoch> found;
  if (!pending_.empty() || resting()) return found;
  for (const auto& [epoch, gang] : gangs_) {
    if (worth_duplicating(gang, pace)) found.push_back(epoch);
  }
  std::ranges::stable_sort(found, std::greater(),
                           [&](Epoch epoch) { return gangs_.at(epoch).time_left(now_); });
  return found;
}

void Coordinator::assign_duplicate(Gang& gang, Epoch laggard) {
  Gang& original = gangs_.at(laggard);
  spdlog::info("job {}: gang {} lags in range {}, so gang {} runs it too", job_, laggard,
               original.assignment.task, gang.epoch);
  original.duplicated = true;
  gang.duplicate = true;
  gang.races_to_resume = worth_racing(original);
  assign_task(gang, original.assignment.task);
}

// For a gang that has just finished, and so holds the invariants.
bool Coordinator::help_a_laggard(Gang& gang) {
  const std::vector<Epoch> lagging = laggards(std::max(usual_pace_, gang.last_pace));
  if (!lagging.empty()) assign_duplicate(gang, lagging.front());
  return !lagging.empty();
}

// Returns the nodes that are left.
std::span<const Borrowed> Coordinator::form_duplicates(std::span<const Borrowed> idle) {
  for (const Epoch laggard : laggards(usual_pace_)) {
    const std::size_t size = gang_from(shape_, idle, shape_.gang_size);
    const auto is_slow = [&](const Borrowed& one) { return speeds_.slowness(one.node) > 1; };
    // To resume is all that a racer must do, and any gang that holds the job can.
    const Gang& gang = gangs_.at(laggard);
    const std::size_t least = worth_racing(gang) ? 1 : gang.size();
    if (size < least || std::ranges::any_of(idle.first(size), is_slow)) continue;
    assign_duplicate(form_gang(idle.first(size)), laggard);
    idle = idle.subspan(size);
  }
  return idle;
}

// A duplicate gives its nodes up at once, to another job or to a range that has lost its gang.
void Coordinator::end_duplicates_in_the_way() {
  std::vector<Epoch> duplicates;
  for (const auto& [epoch, gang] : gangs_) {
    if (gang.duplicate) duplicates.push_back(epoch);
  }
  for (const Epoch epoch : duplicates) {
    const bool work_waits = !pending_.empty() && !GangCapacity(shape_, idle_nodes()).holds_job();
    if (work_waits || has_recalled_member(gangs_.at(epoch))) disband(epoch);
  }
}

void Coordinator::end_a_race_to_resume() {
  for (auto& [epoch, gang] : gangs_) {
    Gang* original = gang.duplicate && gang.races_to_resume ? twin_of(gang) : nullptr;
    if (!original || (original->is_starting() && gang.is_starting())) continue;
    if (original->is_starting()) return take_over_from(*original, gang);
    return disband(Epoch{epoch});
  }
}

void Coordinator::take_over_from(const Gang& late, Gang& winner) {
  if (winner.broken_at || late.broken_at) return;  // The inquiry will tell who goes on.
  spdlog::info("job {}: gang {} has resumed before gang {}, and takes its place", job_,
               winner.epoch, late.epoch);
  note_outrun(late);
  // Or the winner would grow onto the slow node at once, and be late in its turn.
  if (winner.size() < late.size()) {
    const auto cost = [&](Rank rank) { return late.restore_cost(rank, shape_.sum_bytes); };
    const Rank slowest = std::ranges::max(std::views::iota(Rank{0}, late.size()), {}, cost);
    faults_.suspect(late.members[slowest].borrowed.node, now_);
  }
  const Epoch heir = winner.epoch;
  disband(late.epoch);
  if (gangs_.contains(heir)) winner.resumed_at = winner.first_step;
  write_within({});
}

void Coordinator::note_outrun(const Gang& loser) {
  if (loser.size() == 1) speeds_.set_slowness(loser.members.front().borrowed.node, kLeastLag);
}

Gang* Coordinator::twin_of(const Gang& gang) {
  if (!gang.has_task() || !(gang.duplicate || gang.duplicated)) return nullptr;
  for (auto& [epoch, other] : gangs_) {
    if (epoch != gang.epoch && other.has_task() && other.assignment.task == gang.assignment.task) {
      return &other;
    }
  }
  return nullptr;
}

void Coordinator::end_twin_of(const Gang& winner) {
  Gang* loser = twin_of(winner);
  if (!loser) return;
  if (winner.duplicate) note_outrun(*loser);
  loser->assignment.kind = Assignment::Kind::kNone;
  disband(loser->epoch);
}

// Of a gang that has ended with its range unfinished. Its duplicate carries on alone, unless a new
// gang would start further on. Returns whether it does.
bool Coordinator::hand_over_to_duplicate(const Gang& ended) {
  Gang* heir = twin_of(ended);
  if (!heir) return false;
  const Manifest* saved = resume_point(ended.assignment.task);
  if (heir->broken_at || (saved && heir->is_behind(*saved))) {
    disband(heir->epoch);
    return false;
  }
  heir->duplicate = false;
  heir->resumed_at = heir->step;
  heir->resumed_time.reset();
  return true;
}

}  // namespace harrow::schedule
