#include "schedule/coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/counters.h"
#include "ledger/tunables.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// The progress of a job that has made all runs of `first`, and begins again with `second`.
Progress carried_over(Progress progress, const JobShape& first, const JobShape& second) {
  progress.first_attempt = {first.runs, first.tasks(), first.slices, first.steps()};
  progress.further_runs.clear();
  progress.work_left = second.work_of_runs();
  progress.costs.work = second.work_of_runs() * (first.work / second.work);
  progress.unsaved.clear();
  return progress;
}

}  // namespace

Coordinator::Coordinator(const Claim& claim, CoordinatorSettings settings, Seconds now)
    : job_(claim.job),
      epoch_(claim.epoch),
      plan_(claim.plan),
      shape_(claim.entry.shape.with_further_runs(claim.progress.further_runs.size())),
      settings_(std::move(settings)),
      now_(now),
      ticked_at_(now),
      pending_(claim.done.complement(claim.entry.shape.tasks())),
      checkpoints_(shape_, settings_.checkpoint_interval),
      book_(claim),
      progress_(claim.progress),
      demand_(claim.entry.demand),
      fallback_(claim.fallback),
      write_due_(now + kCommitInterval),
      formed_at_(now),
      wrote_at_(now),
      faults_(claim, settings_.self, settings_.cluster_size, now),
      held_up_since_(claim.entry.demand.held_up_since) {
  for (const std::uint32_t run : progress_.further_runs) add_tasks(run, claim.done);
  for (const auto& [begin, end] : claim.done.runs) {
    for (auto run = begin / shape_.ranges(); run * shape_.ranges() < end; ++run) {
      invariant_steps_done_[run] = shape_.invariant_steps;
      const TaskSet of_run{
          {{std::max(begin, run * shape_.ranges()), std::min(end, (run + 1) * shape_.ranges())}}};
      slices_finished_[run] += slices_in(shape_, of_run);
    }
  }
  if (claim.gangs_cut_short > 0) {
    ++progress_.recoveries;
    checkpoints_.note_lost(kLeastDefaultCheckpointInterval);  // How long is not known.
  }
  // Tasks are handed out in order, so those that were running are the first pending ones. One was
  // cut short even if the last coordinator had lost its gang before its own end.
  // A fallback's first claim follows no failure.
  const bool has_begun =
      progress_.started_at &&
      (progress_.first_attempt.runs == 0 || progress_.steps_done > progress_.first_attempt.steps ||
       claim.gangs_cut_short > 0);
  const std::size_t cut_short = has_begun ? std::max<std::size_t>(claim.gangs_cut_short, 1) : 0;
  if (cut_short > 0) note_held_up({});
  for (TaskSet rest = pending_; !rest.empty() && interrupted_.size() < cut_short;) {
    interrupted_.insert(rest.take_first());
  }
}

void Coordinator::on_loan(const Loan& loan, Revision revision, Seconds now) {
  if (over_ || revision <= loan_revision_) return;
  now_ = now;
  if (loan_revision_ == 0) exclude_deposed(loan);
  loan_ = loan;
  loan_revision_ = revision;
  mark_lost_loans();
  staff();
  write_if_due();
}

// Our predecessor may have committed nothing at all, and so not have excluded its own.
void Coordinator::exclude_deposed(const Loan& loan) {
  if (std::ranges::count(std::views::values(loan.deposed), loan.placement) == 0) return;
  for (const auto& [node, successor] : loan.deposed) {
    const bool is_known = successor != loan.placement && faults_.excluded().suspects(node);
    if (is_known || node == settings_.self) continue;
    const std::string cause = fmt::format("node {}, its coordinator, committed nothing", node.id);
    spdlog::warn("job {}: {}", job_, cause);
    progress_.breaks.add(cause, wall_time());
    note_held_up(kCommitSilenceLimit);
    faults_.exclude_predecessor(node, cause, now_);
  }
}

void Coordinator::on_written(const Outcome& outcome, Seconds now) {
  if (over_) return;
  now_ = now;
  writing_ = false;
  switch (book_.settle(outcome)) {
    case JobBook::Fate::kOver:
      return on_relieved();
    case JobBook::Fate::kUndecided:
      write_not_before_ = now + kCallRetryInterval;
      return write_within({});
    case JobBook::Fate::kApplied:
      if (has_concluded() || book_.waiting_sums() >= kSumsPerCommit) write_within({});
      if (book_.has_waiting_checkpoints()) write_within({});
      staff();
      write_if_due();
  }
}

void Coordinator::on_tick(Seconds now) {
  if (over_) return;
  now_ = now;
  check_gangs();
  check_health();
  drop_a_holdout();
  drop_an_overrunner();
  end_a_race_to_resume();
  drop_members_that_delay_resuming();
  stop_overdue_gangs();
  drop_members_that_cannot_save();
  for (auto& [epoch, gang] : gangs_) speeds_.measure(gang, now);
  ticked_at_ = now;
  if (faults_.expire_backoffs(now) || now >= write_due_ || now >= staffing_due_) {
    staffing_due_ = now + kCommitInterval;
    staff();
  }
  write_if_due();
}

void Coordinator::on_relieved() {
  disband_all();
  over_ = true;
}

Actions Coordinator::take_actions() {
  std::ranges::move(book_.take_discards(), std::back_inserter(superseded_));
  std::erase_if(superseded_, [&](const Discard& discard) {
    const auto reads_it = [&](const auto& one) { return one.second.reads(discard.checkpoint); };
    if (std::ranges::any_of(gangs_, reads_it)) return false;
    if (std::ranges::count(backup_.kept(now_), discard.checkpoint) > 0) return false;
    actions_.discards.push_back(discard);
    return true;
  });
  return std::exchange(actions_, {});
}

void Coordinator::end_job(JobState state, std::string reason, std::optional<JobResult> result) {
  (state == JobState::kDone ? counters.jobs_done : counters.jobs_failed) += 1;
  spdlog::info("job {}: {}{}{}", job_, name_of(state), reason.empty() ? "" : ": ", reason);
  end_ = JobEnd{state, std::move(reason), wall_time(), std::move(result)};
  disband_all();
  write_within({});
}

// This is its last write. The job is then claimed afresh, with the other plan.
void Coordinator::fall_back() {
  spdlog::info("job {}: its accuracy is in doubt, so it begins again with whole tensors", job_);
  falling_back_ = true;
  disband_all();
  write_within({});
}

void Coordinator::write_within(Seconds delay) {
  write_due_ = std::min(write_due_, now_ + delay);
}

void Coordinator::write_if_due() {
  if (over_ || writing_ || now_ < write_due_ || now_ < write_not_before_) return;
  const bool repeat = book_.has_write_in_flight();
  actions_.write = book_.write(snapshot());
  writing_ = actions_.write.has_value();
  if (writing_) wrote_at_ = now_;
  // A transaction that is being sent again holds none of what has happened since, so the next write
  // is still due.
  if (repeat) return;
  const Seconds steady = (now_ - formed_at_) * kProgressIntervalPerAge;
  write_due_ =
      now_ + std::clamp(steady, kCommitInterval,
                        kIntervalScaling.stretch(kLongestProgressInterval, settings_.cluster_size));
}

Snapshot Coordinator::snapshot() {
  progress_.steps_done =
      std::max(progress_.steps_done, progress_.first_attempt.steps + steps_done());
  progress_.work_left = std::max(shape_.work_of_runs() - work_done(), 0.0);
  const double from = progress_.first_attempt.runs > 0 ? kFractionOfFirstPlan : 0;
  const double to = fallback_ ? kFractionOfFirstPlan : 1;
  const double fraction = std::lerp(from, to, 1 - progress_.work_left / shape_.work_of_runs());
  progress_.fraction_done =
      std::max(progress_.fraction_done, std::min(fraction, kMostFractionBeforeTheEnd));
  // A job that may at once get a node in place of an excluded one is not held up yet.
  const bool short_of_nodes =
      !demand_.excluded.empty() && (!faults_.expects_replacement(now_) || loan_.paused);
  const bool held_up =
      !has_concluded() && gangs_.empty() && (short_of_nodes || resting() || awaiting_holders());
  progress_.trouble = held_up ? faults_.last_trouble() : "";
  progress_.spins = faults_.spins();
  progress_.badly_linked = faults_.badly_linked();
  progress_.hindrance = hindrance();
  progress_.being_read.clear();
  for (const auto& [epoch, gang] : gangs_) {
    const std::optional<Manifest>& start = gang.assignment.resume_from;
    if (!start || !gang.reads(start->id)) continue;
    progress_.being_read.emplace(start->id.epoch, start->id.number);
  }
  for (const CheckpointId& kept : backup_.kept(now_)) {
    progress_.being_read.emplace(kept.epoch, kept.number);
  }
  Snapshot snapshot{.progress = progress_, .demand = demand_, .end = end_};
  snapshot.is_sign_of_life = now_ - wrote_at_ >= kSignOfLifeInterval;
  for (const auto& [epoch, gang] : gangs_) {
    if (gang.has_task()) snapshot.gangs.push_back(status_of(gang));
  }
  if (falling_back_ && !end_) {
    snapshot.fallback = fallback_;
    snapshot.progress = carried_over(progress_, shape_, fallback_->record.shape);
  }
  return snapshot;
}

GangStatus Coordinator::status_of(const Gang& gang) const {
  GangStatus status{.epoch = gang.epoch,
                    .range = progress_.first_attempt.tasks + gang.assignment.task,
                    .current_step = gang.step,
                    .checkpoint_step = saved_step(gang.assignment.task),
                    .resumed_at = gang.resumed_at,
                    .resumed_time = gang.resumed_time,
                    .shares = gang.shares(),
                    .duplicate = gang.duplicate,
                    .current_within = std::max(gang.own_checkpoint - gang.step, 0.0),
                    .checkpoints = gang.checkpoints};
  if (const Manifest* saved = resume_point(gang.assignment.task)) {
    status.checkpoint_within = saved->steps_within;
  }
  if (const auto& start = gang.assignment.resume_from; start && gang.resumed_at == start->step) {
    status.resumed_within = start->steps_within;
  }
  for (const GangMember& member : gang.members) {
    status.members.push_back(member.borrowed.node.id);
    if (gang.size() > 1) status.waits.push_back(member.waits);
  }
  return status;
}

std::uint64_t Coordinator::steps_done() const {
  double steps = 0;
  for (const auto& [run, done] :
       done_by_run(shape_.invariant_steps, shape_.slice_steps, &Headway::steps))
    steps += done;
  return steps;
}

double Coordinator::work_done() const {
  const double slice_work = (1 - shape_.invariant_work) / shape_.slices;
  double work = 0;
  for (const auto& [run, done] : done_by_run(shape_.invariant_work, slice_work, &Headway::work))
    work += shape_.work_of_run(run) * done;
  return work;
}

// Every gang does the invariant steps, but they count once in each run.
std::map<std::uint64_t, double> Coordinator::done_by_run(double invariant_amount,
                                                         double slice_amount,
                                                         double Headway::*measure) const {
  std::map<std::uint64_t, double> invariant, amounts;
  for (const auto& [run, steps] : invariant_steps_done_) {
    if (steps == shape_.invariant_steps) invariant[run] = invariant_amount;
  }
  for (const auto& [run, slices] : slices_finished_) amounts[run] = slices * slice_amount;
  for (const auto& [epoch, gang] : gangs_) {
    if (!gang.has_task() || gang.duplicate) continue;
    const double own = gang.headway().*measure;
    const std::uint64_t run = gang.assignment.task / shape_.ranges();
    invariant[run] = std::max(invariant[run], std::min(own, invariant_amount));
    amounts[run] += own - std::min(own, invariant_amount);
  }
  for (const auto& [run, done] : invariant) amounts[run] += done;
  return amounts;
}

}  // namespace harrow::schedule
