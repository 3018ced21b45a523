#include "schedule/coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counters.h"
#include "ledger/pace.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

Coordinator::Coordinator(const Claim& claim, CoordinatorSettings settings, Seconds now)
    : job_(claim.job),
      epoch_(claim.epoch),
      plan_(claim.plan),
      shape_(claim.entry.shape),
      settings_(std::move(settings)),
      now_(now),
      ticked_at_(now),
      pending_(claim.done.complement(shape_.tasks())),
      slices_finished_(slices_in(shape_, claim.done)),
      checkpoints_(shape_, settings_.checkpoint_interval),
      book_(claim),
      progress_(claim.progress),
      demand_(claim.entry.demand),
      write_due_(now + kCommitInterval),
      formed_at_(now),
      heard_another_at_(now) {
  for (const NodeRef& node : demand_.shunned) shunned_.add(node, now);
  if (claim.gangs_cut_short > 0) ++progress_.recoveries;
  // Tasks are handed out in order, so those that were running are the first pending ones. One was
  // cut short even if the last coordinator had lost its gang before its own end.
  const std::size_t cut_short =
      progress_.started_at ? std::max<std::size_t>(claim.gangs_cut_short, 1) : 0;
  for (TaskSet rest = pending_; !rest.empty() && interrupted_.size() < cut_short;) {
    interrupted_.insert(rest.take_first());
  }
}

void Coordinator::on_loan(const Loan& loan, Revision revision, Seconds now) {
  if (over_ || revision <= loan_revision_) return;
  now_ = now;
  loan_ = loan;
  loan_revision_ = revision;
  mark_lost_loans();
  staff();
  write_if_due();
}

Order Coordinator::on_report(const Report& report, Seconds now) {
  const auto found = gangs_.find(report.gang);
  if (found == gangs_.end() || report.rank >= found->second.size()) return {};
  now_ = now;
  Gang& gang = found->second;
  Seat& seat = gang.seats[report.rank];
  if (seat.nonce.value_or(report.nonce) != report.nonce) {
    seat.failure = Failure{.message = "it joined its gang twice"};
    open_inquiry(gang);
    return {};
  }
  seat.nonce = report.nonce;
  seat.heard_at = now;
  seat.lost = false;
  if (seat.member.node != settings_.self) {
    heard_another_at_ = now;
    unheard_.clear();
  }
  seat.waiting = report.waiting;
  seat.waits = report.waits;
  if (report.block_work.time > seat.block_work.time) seat.block_work = report.block_work;
  progress_.costs.add(seat.account(report.costs));
  if (report.rank == 0 && report.serial == gang.assignment.serial) note_step(gang, report.step);

  // Each of these may end the gang.
  const auto lives = [&] { return gangs_.contains(report.gang); };
  if (report.capture) note_capture(gang, report.rank, *report.capture);
  if (lives() && report.finished) note_finished(gang, *report.finished);
  if (lives() && report.failure) {
    seat.failure = report.failure;
    open_inquiry(gang);
  }
  if (lives() && report.disk_crawls) drop_crawling_member(gang, seat);
  const Order order = lives() ? order_for(gang, report) : Order{};
  write_if_due();
  return order;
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
      if (end_ || book_.waiting_sums() >= kSumsPerCommit) write_within({});
      staff();
      write_if_due();
  }
}

void Coordinator::on_tick(Seconds now) {
  if (over_) return;
  now_ = now;
  check_gangs();
  drop_members_that_cannot_save();
  for (auto& [epoch, gang] : gangs_) speeds_.measure(gang, now);
  ticked_at_ = now;
  if (shunned_.expire(now) || now >= write_due_ || now >= staffing_due_) {
    staffing_due_ = now + kCommitInterval;
    staff();
  }
  write_if_due();
}

void Coordinator::on_relieved() {
  while (!gangs_.empty()) disband(gangs_.begin()->first);
  over_ = true;
}

Actions Coordinator::take_actions() {
  std::ranges::move(book_.take_discards(), std::back_inserter(actions_.discards));
  return std::exchange(actions_, {});
}

void Coordinator::note_step(Gang& gang, std::uint64_t step) {
  if (!gang.has_task() || step <= gang.step) return;
  step = std::min(step, gang.last_step);
  gang.steps_worked += step - std::exchange(gang.step, step);
  losing_members_since_.reset();
  last_trouble_.clear();
  if (!gang.duplicate && interrupted_.erase(gang.assignment.task) > 0) {
    gang.resumed_time = wall_time();
    spdlog::info("job {}: gang {} has resumed from step {}", job_, gang.epoch, gang.first_step);
    write_within({});
  }
}

void Coordinator::note_capture(Gang& gang, Rank rank, const Capture& capture) {
  const std::vector<Capture> captures = gang.add_capture(rank, capture);
  if (captures.empty()) return;
  Manifest manifest{plan_, {job_, gang.epoch, capture.number}, capture.position, capture.step};
  manifest.weights = gang.weights;
  for (const Capture& one : captures) {
    if (one.placement) manifest.captures.push_back(*one.placement);
  }
  const bool invariant = capture.position.invariant();
  const std::uint64_t slot = invariant ? invariant_slot(capture.task) : capture.task;
  const Manifest* older = book_.checkpoint(slot);
  const bool useful = manifest.captures.size() == gang.size() && !gang.duplicate &&
                      !duplicate_is_restoring(gang) &&
                      (invariant || capture.task == gang.assignment.task) &&
                      (!older || older->position < manifest.position);
  if (!useful) return actions_.discards.push_back(discard_of(manifest.id, manifest.captures));

  book_.set_checkpoint(slot, std::move(manifest));
  // The gang has computed for this long since. If a silent holder made that far longer than usual,
  // a gang that is to retire waits for the next checkpoint instead of throwing the work away.
  const Seconds cost = std::ranges::max(captures, {}, &Capture::cost).cost;
  const bool fresh = cost <= 2 * checkpoints_.regroup_time();
  checkpoints_.measured(cost);
  note_work_saved();
  write_within({});
  if (gang.retiring && fresh && !gang.broken_at) {
    disband(gang.epoch);
    staff();
  }
}

void Coordinator::note_finished(Gang& gang, const Finished& finished) {
  if (finished.serial != gang.assignment.serial) return;
  for (Rank rank = 0; rank < std::min<std::size_t>(gang.size(), finished.costs.size()); ++rank) {
    progress_.costs.add(gang.seats[rank].account(finished.costs[rank]));
  }
  if (!gang.has_task()) return end_job(JobState::kDone, "", finished.result);

  const std::uint64_t task = gang.assignment.task;
  note_step(gang, gang.last_step);
  interrupted_.erase(task);
  book_.add_sum(task, finished.sum);
  write_within(kCommitInterval);
  slices_finished_ += slices_in(shape_, task);
  note_work_saved();
  note_pace(gang);
  end_twin_of(gang);
  gang.duplicate = gang.duplicated = false;
  const bool goes_on = !gang.retiring && !gang.broken_at;
  if (goes_on && has_work_to_give()) return assign(gang);
  if (goes_on && help_a_laggard(gang)) return;

  gang.assignment.kind = Assignment::Kind::kNone;
  if (pending_.empty() && gangs_.size() == 1) write_within({});
  if (gang.broken_at) return close_inquiry(gang.epoch);
  disband(gang.epoch);
  staff();
}

Order Coordinator::order_for(const Gang& gang, const Report& report) const {
  const JobCosts& costs = progress_.costs;
  const Seconds gang_time = (costs.computing + costs.waiting + costs.checkpointing) / gang.size();
  const bool hurry = gang.retiring && gang.time_left(now_) > checkpoints_.regroup_time();
  // With many gangs, their finished ranges show progress well enough.
  const bool followed_closely = report.rank == 0 && gangs_.size() <= kCloselyFollowedGangs;
  const bool crowd = loan_.nodes.size() + loan_.recalled.size() > kMostMembersReportingOften;
  const Seconds usual_interval = crowd ? kCrowdReportInterval : kMemberReportInterval;
  Order order{
      .dismissed = false,
      .checkpoint_interval =
          hurry ? Seconds{0} : checkpoints_.interval(gang_time, progress_.recoveries),
      .report_interval = followed_closely ? kLeaderReportInterval : usual_interval,
  };
  if (gang.duplicate) order.checkpoint_interval = Seconds::max();
  if (!report.briefed) {
    order.briefing = Briefing{plan_, gang.members(), gang.weights, relay_for(gang, report.rank)};
  }
  if (report.rank == 0 && report.serial < gang.assignment.serial)
    order.assignment = gang.assignment;
  return order;
}

// The members of all gangs, in the order of their summons, form a tree whose roots go to the
// holders. A relay always comes earlier, so none waits for itself.
std::optional<Borrowed> Coordinator::relay_for(const Gang& gang, Rank rank) const {
  std::size_t place = rank;
  for (auto earlier = gangs_.begin(); earlier->first != gang.epoch; ++earlier) {
    place += earlier->second.size();
  }
  if (place < kFetchersPerRelay) return std::nullopt;
  std::size_t relay = place / kFetchersPerRelay - 1;
  auto holder = gangs_.begin();
  for (; relay >= holder->second.size(); ++holder) relay -= holder->second.size();
  return holder->second.seats[relay].member;
}

void Coordinator::end_job(JobState state, std::string reason, std::optional<JobResult> result) {
  (state == JobState::kDone ? counters.jobs_done : counters.jobs_failed) += 1;
  spdlog::info("job {}: {}{}{}", job_, name_of(state), reason.empty() ? "" : ": ", reason);
  end_ = JobEnd{state, std::move(reason), wall_time(), std::move(result)};
  while (!gangs_.empty()) disband(gangs_.begin()->first);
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
  // A repeat carries none of the news that was due.
  if (repeat) return;
  const Seconds steady = (now_ - formed_at_) * kProgressIntervalPerAge;
  write_due_ = now_ + std::clamp(steady, kCommitInterval,
                                 paced(kLongestProgressInterval, settings_.cluster_size));
}

Snapshot Coordinator::snapshot() {
  progress_.steps_done = std::max(progress_.steps_done, steps_done());
  // A job that may at once get a node in place of a shunned one is not held up yet.
  const bool short_of_nodes =
      !demand_.shunned.empty() && (now_ >= form_not_before_ || loan_.paused);
  const bool held_up = !end_ && gangs_.empty() && (short_of_nodes || resting());
  progress_.trouble = held_up ? last_trouble_ : "";
  Snapshot snapshot{.progress = progress_, .demand = demand_, .end = end_};
  for (const auto& [epoch, gang] : gangs_) {
    const Manifest* saved = gang.has_task() ? resume_point(gang.assignment.task) : nullptr;
    GangStatus status{.epoch = epoch,
                      .range = gang.assignment.task,
                      .current_step = gang.step,
                      .checkpoint_step = saved ? saved->step : 0,
                      .resumed_at = gang.resumed_at,
                      .resumed_time = gang.resumed_time,
                      .shares = gang.shares(),
                      .duplicate = gang.duplicate};
    for (const Seat& seat : gang.seats) {
      status.members.push_back(seat.member.node.id);
      if (gang.size() > 1) status.waits.push_back(seat.waits);
    }
    if (gang.has_task()) snapshot.gangs.push_back(std::move(status));
  }
  return snapshot;
}

// Every gang runs the invariant steps, but they count once.
std::uint64_t Coordinator::steps_done() const {
  std::uint64_t invariant = slices_finished_ > 0 ? shape_.invariant_steps : 0;
  std::uint64_t others = slices_finished_ * shape_.slice_steps;
  for (const auto& [epoch, gang] : gangs_) {
    if (!gang.has_task() || gang.duplicate) continue;
    const std::uint64_t own_invariant = std::min(gang.step, shape_.invariant_steps);
    invariant = std::max(invariant, own_invariant);
    others += gang.step - own_invariant;
  }
  return invariant + others;
}

}  // namespace harrow::schedule
