// When a job asks for a plan that suits its cluster, which the allocator has offered it.
//
// A job that no longer fits asks to go on from its checkpoints. If it cannot, it begins again, but
// only once it has been paused for as long as redoing its work would take: the nodes may return,
// and so it loses at most twice what it would if it knew. A job that could use more nodes saves its
// work, and stops.
//
// No job stands still for a plan that it can do without. A request ends when the nodes return, or
// when a try at a faster plan fails, or that plan is slow to come.
#include <spdlog/spdlog.h>

#include <cmath>

#include "schedule/coordinator/coordinator.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

using Cause = PlanNeed::Cause;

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
  if (!job_.gangs.empty()) history.asked_to_go_on = history.asked_to_begin = 0;

  if (job_.progress.need) return withdraw_if_needless();
  if (job_.stopping_since) return go_on_stopping();
  if (loan.offer.nodes == 0) return;
  loan.paused ? follow_a_loss() : follow_growth();
}

void Coordinator::follow_a_loss() {
  FollowingHistory& history = job_.progress.following;
  const ClusterSize& offer = job_.loan.offer;
  if (history.asked_to_begin == offer.memory) return;
  const Seconds waited = job_.now - offer_.since;
  const bool has_asked = history.asked_to_go_on == offer.memory;
  const bool can_go_on = following_->keeps_work && !has_asked;
  const JobCosts& costs = job_.progress.costs;
  const Seconds to_redo = (costs.computing + costs.waiting) / offer.nodes;
  const Seconds to_begin = std::max(to_redo, kPatienceForLostNodes);
  history.outlook =
      can_go_on ? fmt::format("after a pause of {:.0f} s it will look for a plan for these",
                              kPatienceForLostNodes.count())
                : fmt::format(
                      "after a pause of {:.0f} s it will begin again, if a plan for these is found",
                      to_begin.count());
  const Seconds spent = has_asked ? kPatienceForLostNodes : Seconds{};  // Under an earlier epoch.
  if (!job_.gangs.empty() || job_.now < offer_.settled_at) return;
  if (spent + waited < (can_go_on ? kPatienceForLostNodes : to_begin)) return;
  need_plan({.cause = can_go_on ? Cause::kShrunk : Cause::kStranded, .cluster = offer});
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

}  // namespace harrow::schedule
