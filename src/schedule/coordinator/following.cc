// When a job asks for a plan that suits its cluster, which the allocator has offered it.
//
// A job that no longer fits asks for a plan that does, and keeps its work. If the new plan cannot
// take that over, the old one is *kept* with it. The job goes back to a kept plan that fits again
// and would end sooner, and drops one only when its saved work has overtaken that. A job that could
// use more nodes saves its work, and stops.
//
// No job stands still for a plan that it can do without. A request ends when the nodes return, or
// when a try at a faster plan fails, or that plan is slow to come.
#include <spdlog/spdlog.h>

#include <cmath>

#include "ledger/jobs/replanning.h"
#include "schedule/coordinator/coordinator.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

using Cause = PlanNeed::Cause;

namespace {

// None at first. It grows with each change of plan and back, since a node may come and go for ever.
Seconds patience_to_go_back(const JobRecord& record) {
  const std::uint32_t round_trips = std::max(record.submission.value().plans / 2, 1U) - 1;
  return std::min(kPatienceForLostNodes * (std::exp2(round_trips) - 1), kTimeToTrustNodes);
}

}  // namespace

void Coordinator::follow_cluster() {
  if (!following_ || loan_revision_ == 0 || has_concluded()) return;
  const Loan& loan = job_.loan;
  const bool grows = !loan.paused && loan.offer.nodes > offer_.nodes;  // More may be on their way.
  if (offer_.nodes == 0 || loan.paused != offer_.while_paused || grows) offer_.since = job_.now;
  if (offer_.nodes > 0 && loan.offer.nodes > offer_.nodes)
    offer_.settled_at = job_.now + kPatienceForNewNodes;
  offer_.nodes = loan.offer.nodes;
  offer_.while_paused = loan.paused;

  FollowingHistory& history = job_.progress.following;
  if (!loan.paused) history.outlook.clear();
  if (!job_.gangs.empty()) history.refused_for = {};

  if (loan.fitting_plans.empty()) fitting_since_ = job_.now;

  if (job_.progress.need) return withdraw_if_needless();
  if (job_.stopping_since) return go_on_stopping();
  if (!loan.fitting_plans.empty() && job_.now - fitting_since_ >= patience_to_go_back(record_)) {
    const double left =
        std::min(book_.share_left(job_.shape, saved_.absent()), share_not_computed());
    if (go_back(attempt_with(left).time_left())) return;
  }
  if (loan.offer.nodes == 0) return;
  loan.paused ? follow_a_loss() : follow_growth();
}

void Coordinator::follow_a_loss() {
  FollowingHistory& history = job_.progress.following;
  const Loan& loan = job_.loan;
  const ClusterSize& offer = loan.offer;
  Seconds patience = kPatienceForLostNodes;
  if (history.refused_for == offer) {
    patience *= std::exp2(2.0 * history.refusals);
    if (!loan.offered_at) patience = std::min(patience, kLongestWaitAfterRefusal);
  } else {
    history.outlook = fmt::format(
        "it keeps its work, and after a pause of {:.0f} s it will look for a plan for these",
        patience.count());
  }
  // A queued job has done some of its waiting with no coordinator: see coordinator_places.h.
  if (loan.offered_at) patience -= std::max<Seconds>(loan.turn_at - *loan.offered_at, {});
  if (!job_.gangs.empty() || job_.now < std::max(offer_.settled_at, offer_.since + patience))
    return;
  if (!go_back(Seconds::max())) need_plan({.cause = Cause::kShrunk, .cluster = offer});
}

void Coordinator::follow_growth() {
  FollowingHistory& history = job_.progress.following;
  const ClusterSize& offer = job_.loan.offer;
  const Seconds patience = kPatienceForNewNodes * std::exp2(history.stops_to_grow);
  if (job_.now - offer_.since < patience || job_.resting() ||
      offer.nodes < kGrowthToFollow * history.asked_to_grow) {
    return;
  }
  Seconds left{};
  for (const auto& [epoch, gang] : job_.gangs) left = std::max(left, gang.time_left(job_.now));
  const Seconds at_best = left * job_.loan.nodes.size() / offer.nodes;
  const Seconds cost = kTimeToLayOut + 2 * saved_.policy().regroup_time();
  if (at_best > kMostTimeOfFasterPlan * left || left - at_best < kGainPerCostOfChange * cost)
    return;

  spdlog::info("job {}: it will save its work, to be planned for {} nodes", job_.id, offer.nodes);
  ++history.stops_to_grow;
  offer_.taken = offer;
  job_.stopping_since = job_.now;
  staff();
}

void Coordinator::go_on_stopping() {
  const bool has_stopped = job_.gangs.empty() && book_.checkpoints_are_committed();
  const Seconds limit = kLongestStopToGrow + 2 * saved_.policy().regroup_time();
  if (!has_stopped && job_.now - *job_.stopping_since < limit) return;
  job_.stopping_since.reset();
  offer_.since = job_.now;
  if (!has_stopped || job_.pending.empty() || job_.loan.paused) return staff();
  need_plan({.cause = Cause::kGrown, .cluster = offer_.taken});
}

void Coordinator::withdraw_if_needless() {
  const PlanNeed& need = *job_.progress.need;
  if (!need.follows_cluster()) return;
  const bool is_needless = need.cause == Cause::kGrown
                               ? job_.loan.paused || job_.now - needed_since_ >= kLongestStopToGrow
                               : !job_.loan.paused;
  if (is_needless) withdraw_need();
}

// A planner's transaction needs the progress that it has read, so only one of the two takes effect.
void Coordinator::withdraw_need() {
  spdlog::info("job {}: it keeps its plan", job_.id);
  job_.progress.need.reset();
  offer_.since = job_.now;
  staff();
  write_within({});
}

Attempt Coordinator::attempt_with(double share_left) const {
  return present_attempt(record_, plan_, job_.progress, share_left);
}

// It counts what is unsaved, but a checkpoint only once a gang has read it.
double Coordinator::share_not_computed() const {
  return std::fdim(1, tally_.done().work / job_.shape.work_of_runs());
}

// To the best of the kept plans that fit, if that has less time left.
bool Coordinator::go_back(Seconds to_beat) {
  for (const Attempt& kept : job_.progress.kept) {
    if (!job_.loan.fitting_plans.contains(kept.plan) || kept.time_left() >= to_beat) continue;
    to_beat = kept.time_left();
    going_back_to_ = kept;
  }
  if (!going_back_to_) return false;
  spdlog::info("job {}: it goes back to its plan for {} nodes", job_.id,
               going_back_to_->following.planned_for);
  disband_all();
  write_within({});
  return true;
}

std::vector<std::uint64_t> Coordinator::sums_to_confirm() const {
  std::vector<std::uint64_t> tasks;
  TaskSet rest = unconfirmed_sums_.value_or(TaskSet{});
  while (!rest.empty() && tasks.size() < kSumsToConfirmAtOnce) tasks.push_back(rest.take_first());
  return tasks;
}

void Coordinator::on_sums_asked_for(const std::vector<std::uint64_t>& tasks,
                                    const std::map<std::uint64_t, bool>& are_held, Seconds now) {
  if (over_ || has_concluded() || !unconfirmed_sums_) return;
  job_.now = now;
  std::vector<std::uint64_t> out_of_reach;
  for (const std::uint64_t task : tasks) {
    if (!unconfirmed_sums_->contains(task)) continue;
    unconfirmed_sums_->erase(task);
    if (!are_held.contains(task) || !are_held.at(task)) out_of_reach.push_back(task);
  }
  // Once all are committed, it is for the gang that adds them up to say which it lacks.
  if (!out_of_reach.empty() && all_committed()) return unconfirmed_sums_.reset();
  set_sums_aside(out_of_reach);
  write_within({});
  staff();
}

// Only by work that the ledger holds already. Nothing reads a sum before the job's end, so the
// holders are asked for theirs before a plan is dropped.
void Coordinator::settle_kept_plans(Snapshot& snapshot) {
  std::vector<Attempt>& kept = job_.progress.kept;
  if (kept.empty() || book_.has_waiting_checkpoints() || !unasked_.empty()) return;
  if (going_back_to_) {
    if (book_.waiting_sums() > 0) return;
    const double unsaved = book_.share_left(job_.shape, saved_.absent());
    snapshot.going_back =
        going_back(record_, attempt_with(unsaved), *going_back_to_, snapshot.progress);
    return;
  }
  const Attempt present = attempt_with(
      std::max(book_.share_left_within_reach(job_.shape, saved_.absent()), share_not_computed()));
  const auto is_overtaken = [&](const Attempt& other) {
    // A later plan is for fewer nodes, and those that have returned may leave again.
    const bool may_be_needed =
        other.following.key_offset > key_offset() && job_.now - claimed_at_ < kTimeToTrustNodes;
    return !may_be_needed && present.has_overtaken(other);
  };
  if (std::ranges::none_of(kept, is_overtaken)) return unconfirmed_sums_.reset();
  const bool are_in_ledger = job_.shape.sum_bytes <= kInlineBytes;
  if (!unconfirmed_sums_) unconfirmed_sums_ = are_in_ledger ? TaskSet{} : book_.done();
  if (!unconfirmed_sums_->empty()) return;
  unconfirmed_sums_.reset();
  std::erase_if(kept, [&](const Attempt& other) {
    if (!is_overtaken(other)) return false;
    spdlog::info("job {}: it has overtaken its plan for {} nodes, and drops that", job_.id,
                 other.following.planned_for);
    dropping_overtaken(job_.id, other, present, snapshot.dropping);
    snapshot.dropping.puts = {sum_files_};
    return true;
  });
  snapshot.progress.kept = snapshot.demand.kept = demand_.kept = kept;
}

}  // namespace harrow::schedule
