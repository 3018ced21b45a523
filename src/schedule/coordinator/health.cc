// Progress is the test of health. A gang that hardly gets on, or saves nothing, may have a member
// whose link is bad but not cut. It may as well be reading a large checkpoint, or share a busy
// host. So the suspicion only has its links tested, which disturbs nothing, and a member is dropped
// only on that evidence. The coordinator tests its own links too, and after every broken gang.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "schedule/coordinator/coordinator.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

void Coordinator::check_health() {
  Gang* next = nullptr;
  std::vector<Epoch> tested;
  for (auto& [epoch, gang] : gangs_) {
    if (gang.broken_at) continue;
    Health& health = gang.health;
    take_pace(gang);
    if (health.testing_since) {
      const bool all_in = health.answered.size() == gang.size();
      if (all_in || now_ - *health.testing_since >= kLinkTestLimit) tested.push_back(epoch);
    } else if (health.ailing && now_ >= health.test_due) {
      if (!next || health.test_due < next->health.test_due) next = &gang;
    }
  }
  if (next && now_ >= link_test_due_) {
    link_test_due_ = now_ + kLeastLinkTestGap;
    next->health.testing_since = now_;
    ++next->health.tests;
    test_own_links();
  }
  for (const Epoch epoch : tested) {
    if (gangs_.contains(epoch)) conclude_link_test(gangs_.at(epoch));
  }
}

// Its own node finds a thread that spins only by its processor time, of which it may get little.
void Coordinator::drop_a_holdout() {
  const Seconds limit = kLongestWaitForOne * std::exp2(holdouts_);
  for (auto& [epoch, gang] : gangs_) {
    if (gang.broken_at || gang.health.still_for < limit - 2 * kPaceWindow) continue;
    const std::optional<Rank> rank = gang.holdout(limit);
    if (!rank) continue;
    ++holdouts_;
    gang.members[*rank].failure = Failure{
        Failure::Kind::kOwn, fmt::format("its gang has waited {:.0f} s for it", limit.count())};
    return close_inquiry(epoch);
  }
}

// Processor time tells an endless loop from a busy host or a slow network, but not from numbers
// that are slow to compute with. So this counts as no spin, and the limit doubles each time.
void Coordinator::drop_an_overrunner() {
  for (auto& [epoch, gang] : gangs_) {
    const std::optional<Rank> rank = gang.overrunner(std::exp2(overruns_));
    if (!rank || gang.broken_at) continue;
    ++overruns_;
    gang.members[*rank].failure =
        Failure{Failure::Kind::kOwn,
                "a piece of its work has taken many times its predicted processor time"};
    return close_inquiry(epoch);
  }
}

void Coordinator::take_pace(Gang& gang) {
  Health& health = gang.health;
  ++health.looks;
  health.idle_looks += gang.all_wait(kIdleWait);
  const Seconds window = now_ - health.window_began;
  if (window < kPaceWindow) return;

  const JobCosts costs = gang.costs();
  const double work = costs.work - health.before_window.work;
  const double traffic = (costs.bytes_sent - health.before_window.bytes_sent) / window.count();
  const bool collapsed = work <= least_pace() * (window * gang.size()).count();
  const bool unsaved =
      !gang.duplicate && now_ - gang.saved_at > checkpoint_interval(gang) + kLateCheckpoint;
  const bool idle =
      collapsed && traffic < kIdleTraffic && 5 * health.idle_looks >= 4 * health.looks;
  health.ailing = collapsed || unsaved;
  health.collapsed_for = collapsed ? health.collapsed_for + window : Seconds{};
  if (!collapsed && !faults_.has_rested()) held_up_since_.reset();
  health.idle_for = idle ? health.idle_for + window : Seconds{};
  health.still_for = work > 0 || !gang.has_task() ? Seconds{} : health.still_for + window;
  health.window_began = now_;
  health.before_window = costs;
  health.looks = health.idle_looks = 0;
  if (health.ailing) return;
  health.vain_tests = 0;
  health.test_due = now_;
  for (GangMember& member : gang.members) member.bad_link.clear();
}

// In runs of the job for each second of a member.
double Coordinator::least_pace() const {
  const JobCosts& costs = progress_.costs;
  const Seconds spent = costs.computing + costs.waiting + costs.checkpointing;
  const double own = spent > Seconds{} ? costs.work / spent.count() : 0;
  const double predicted =
      shape_.work > Seconds{} ? shape_.work_of_runs() / shape_.work.count() : 0;
  return std::max(own / kCollapse, predicted / kCollapseAgainstPrediction);
}

void Coordinator::note_link_test(Gang& gang, Rank rank, const LinkTest& test) {
  Health& health = gang.health;
  if (!health.testing_since || test.number != health.tests) return;
  if (!health.answered.insert(rank).second) return;
  health.links.insert(health.links.end(), test.links.begin(), test.links.end());
}

void Coordinator::conclude_link_test(Gang& gang) {
  Health& health = gang.health;
  const std::vector<LinkTime> links = std::exchange(health.links, {});
  health.answered.clear();
  health.testing_since.reset();
  health.test_due = now_ + backed_off(kLinkTestInterval, health.vain_tests++);
  if (!health.ailing) return;
  for (const LinkTime& link : links) {
    spdlog::debug("job {}: the link from {} to {} takes {:.2f} s", job_, link.from, link.to,
                  link.time.count());
  }

  std::map<NodeId, GangMember*> members;
  for (GangMember& member : gang.members) {
    members[member.borrowed.node.id] = &member;
    member.bad_link.clear();
  }
  const auto doubt = [&](const NodeId& id) {
    return 2 * faults_.excluded().suspects(members.at(id)->borrowed.node) +
           (id != settings_.self.id);
  };
  const auto ids = std::views::keys(members);
  const std::vector<BadlyLinked> blamed = judge_links(links, {ids.begin(), ids.end()}, doubt);
  for (const BadlyLinked& one : blamed) members.at(one.node)->bad_link = one.trouble;
  // A suspect may have got better, and so may the nodes that have used up the job's blame. But bad
  // ones must not take turns faster than work is saved.
  const bool tries_suspects = health.vain_tests >> suspects_tried_ > 1;
  const bool replaceable = can_do_without(
      gang, [](const GangMember& one) { return !one.bad_link.empty(); },
      tries_suspects ? Spares::kAny : Spares::kTrusted);
  bool broken = false;
  for (const BadlyLinked& one : blamed) {
    const bool has_waited = tries_suspects && replaceable;
    const bool nothing_to_lose = one.dead || replaceable || loan_.could_leave_suspects;
    if (!faults_.should_leave_for_bad_link(one.node, nothing_to_lose, now_) && !has_waited)
      continue;
    members.at(one.node)->failure = Failure{Failure::Kind::kOwn, one.trouble};
    broken = true;
  }
  suspects_tried_ += broken && tries_suspects;
  // New connections get through where the gang's own do not.
  broken |= blamed.empty() && health.idle_for >= kIdleLimit && links_are_fast(links) &&
            faults_.may_regroup_on_a_guess();
  if (broken) return close_inquiry(gang.epoch);
  if (blamed.empty() && health.vain_tests == 1) {
    spdlog::info("job {}: gang {} is slow to advance or to save, with no link to blame", job_,
                 gang.epoch);
  }
}

bool Coordinator::can_do_without(const Gang& gang,
                                 const std::function<bool(const GangMember&)>& unfit,
                                 Spares spares) const {
  GangCapacity left(shape_);
  for (const Borrowed& one : idle_nodes()) {
    if (spares == Spares::kAny || !faults_.excluded().suspects(one.node)) left.add(one.memory_cap);
  }
  for (const GangMember& member : gang.members) {
    if (!unfit(member) && !is_recalled(member.borrowed.node)) left.add(member.borrowed.memory_cap);
  }
  return left.holds_job();
}

// A job that has only just stopped may have used up much of its 60 s.
void Coordinator::note_held_up(Seconds already) {
  held_up_since_ = std::min(held_up_since_.value_or(wall_time()), wall_time() - already);
}

void Coordinator::test_own_links() {
  if (now_ < own_link_test_due_) return;
  own_link_test_due_ = now_ + kLinkTestLimit;
  actions_.test_own_links = true;
}

void Coordinator::on_own_links_tested(const std::vector<LinkTime>& links, Seconds now) {
  if (over_ || has_concluded() || demand_.resigned_placement == loan_.placement) return;
  now_ = now;
  own_link_test_due_ = now + kLinkTestInterval;
  const NodeId& self = settings_.self.id;
  faults_.note_own_links(reaches_others(links, self));
  const std::vector<BadlyLinked> blamed =
      judge_links(links, {self}, [](const NodeId&) { return 0; });
  if (blamed.empty() || !faults_.should_leave_for_bad_link(self, true, now)) return;
  const std::string cause =
      fmt::format("node {}, its coordinator: {}", self, blamed.front().trouble);
  spdlog::warn("job {}: {}", job_, cause);
  progress_.breaks.add(cause, wall_time());
  note_held_up(2 * kEchoLimit);
  resign(Doubt::kOnlyItself);
  write_within({});
  write_if_due();
}

// For the job's status. It has no figures that change, since each change is a write.
std::string Coordinator::hindrance() const {
  for (const auto& [epoch, gang] : gangs_) {
    if (gang.duplicate) continue;
    for (const GangMember& member : gang.members) {
      if (member.bad_link.empty() && !member.disk_crawls) continue;
      return fmt::format("it is slowed by node {}, and has found no better one: {}",
                         member.borrowed.node.id,
                         member.disk_crawls ? "its disk is too slow" : member.bad_link);
    }
    // Such a gang has no steps to show, and is not listed.
    if (gang.assignment.kind == Assignment::Kind::kAssembly &&
        now_ - gang.formed_at >= kAssemblyWorthMentioning) {
      return fmt::format("its sums are being added up and stored, by node {}",
                         gang.members.front().borrowed.node.id);
    }
    if (gang.health.still_for < kStandstillWorthMentioning) continue;
    return fmt::format("a gang has shown no progress for over {:.0f} s, {}",
                       kStandstillWorthMentioning.count(),
                       gang.step == gang.first_step
                           ? "while reading its inputs or a checkpoint, or in its first step"
                           : "within one step, or while storing its sum");
  }
  return "";
}

}  // namespace harrow::schedule
