#include "schedule/coordinator/gang_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "plan/tunables.h"
#include "schedule/coordinator/bad_links.h"
#include "schedule/rooms.h"
#include "schedule/silence.h"
#include "schedule/tunables.h"
#include "store/tunables.h"

namespace harrow::schedule {
namespace {

bool blame(GangMember& member, std::string trouble) {
  member.failure = Failure{Failure::Kind::kOwn, std::move(trouble)};
  return true;
}

// Nodes fail in ones and twos, or a whole host at once. So if more than two members of a host are
// late while others there still report, that host is starved of processors, and vouches for them.
void excuse_starved_hosts(Gang& gang, const NodeRef& self, Seconds now, Seconds late_after) {
  struct Host {
    std::vector<GangMember*> late;
    bool reports = false;
  };
  const auto is_late = [&](const GangMember& one) { return now - one.heard_at > late_after; };
  if (std::cmp_less_equal(std::ranges::count_if(gang.members, is_late), kFaultyNodes)) return;
  std::map<std::string_view, Host> hosts;
  for (GangMember& member : gang.members) {
    Host& host = hosts[member.borrowed.host];
    if (is_late(member)) {
      host.late.push_back(&member);
    } else {
      host.reports |= member.nonce && member.borrowed.node != self;
    }
  }
  for (const auto& [name, host] : hosts) {
    if (!host.reports || host.late.size() <= kFaultyNodes) continue;
    for (GangMember* member : host.late) member->heard_by_peer_at = now;
  }
}

}  // namespace

// The members of a stalled gang, or of one with a silent member, have nothing more to tell. But a
// first test of its links is waited for, or the next gang would have to meet the same bad link.
bool GangMonitor::has_failed(Gang& gang) {
  if (has_silent_member(gang)) return true;
  const bool awaits_test = gang.health.testing_since && gang.health.vain_tests == 0;
  if (gang.stalled(job_.faults.stall_limit()) && !awaits_test) {
    // The gang was to put up with these, but it is lost in any case.
    for (GangMember& member : gang.members) {
      if (member.has_bad_link()) blame(member, member.bad_link);
    }
    return true;
  }
  if (gang.broken_at) return job_.now - *gang.broken_at >= kMemberReportInterval;
  take_pace(gang);
  return has_bad_link(gang) || has_holdout(gang) || has_overrunner(gang) ||
         has_slow_restorer(gang) || has_full_disk(gang);
}

// Such a gang ends with its save in any case. To blame a member for being slow at it would only
// throw away the work that the save is meant to keep.
bool GangMonitor::saves_for_a_departure(const Gang& gang) const {
  if (!gang.has_task() || gang.is_starting()) return false;
  if (!gang.leaving.empty()) return true;  // That node's grace bounds the wait.
  const bool makes_way =
      job_.loan.displaced || (job_.has_recalled_member(gang) && gang.save_advances());
  return gang.retiring && makes_way && job_.now - gang.retiring_since < kLongestGrace;
}

bool GangMonitor::has_failed_for_slow_disk(const Gang& gang, GangMember& member) {
  if (saves_for_a_departure(gang)) return false;
  std::vector<Borrowed> others = gang.nodes();
  std::erase(others, member.borrowed);
  const bool needed =
      gang.size() > 1 && !GangCapacity(job_.shape, others).holds_job() &&
      !job_.can_do_without(gang, [](const GangMember& one) { return one.disk_crawls; });
  return job_.faults.should_drop_for_slow_disk(member.borrowed.node.id, needed, job_.now) &&
         !gang.broken_at && blame(member, "its disk is too slow");
}

bool GangMonitor::has_silent_member(Gang& gang) const {
  const Seconds limit = kTimeoutScaling.stretch(kSilenceLimit, job_.settings.cluster_size);
  excuse_starved_hosts(gang, job_.settings.self, job_.now, limit / 2);
  for (GangMember& member : gang.members) {
    const Seconds among_peers = job_.now - member.heard_by_peer_at.value_or(member.heard_at);
    member.lost |= is_given_up(job_.now - member.heard_at, among_peers, limit);
  }
  return std::ranges::any_of(gang.members, &GangMember::lost);
}

// Its own node finds a thread that spins only by its processor time, of which it may get little.
bool GangMonitor::has_holdout(Gang& gang) {
  const Seconds limit = kLongestWaitForOne * std::exp2(holdouts_);
  if (gang.health.still_for < limit - 2 * kPaceWindow || saves_for_a_departure(gang)) return false;
  const std::optional<Rank> rank = gang.holdout(limit);
  if (!rank) return false;
  ++holdouts_;
  return blame(gang.members[*rank],
               fmt::format("its gang has waited {:.0f} s for it", limit.count()));
}

// Processor time tells an endless loop from a busy host or a slow network, but not from numbers
// that are slow to compute with. So this counts as no spin, and the limit doubles each time.
bool GangMonitor::has_overrunner(Gang& gang) {
  const std::optional<Rank> rank = gang.overrunner(std::exp2(overruns_));
  if (!rank) return false;
  ++overruns_;
  return blame(gang.members[*rank],
               "a piece of its work has taken many times its predicted processor time");
}

bool GangMonitor::has_slow_restorer(Gang& gang) {
  const std::vector<Rank> slow = members_that_delay_resuming(gang);
  const auto is_slow = [&](const GangMember& one) {
    return std::ranges::count(slow, &one - gang.members.data()) > 0;
  };
  if (slow.empty() || job_.twin_of(gang) || !job_.can_do_without(gang, is_slow)) return false;
  for (const Rank rank : slow) {
    blame(gang.members[rank], "it is far slower than the others to restore its part");
  }
  job_.note_held_up(job_.now - gang.assigned_at);
  return true;
}

// A member without room holds up its gang at each checkpoint, or keeps it from them. Going on
// without it costs the work since the last one, so the sooner the better; but the job must still
// have its fewest nodes. Rank 0 cannot save at all, so it goes even so. If it comes back, it gets
// another rank.
bool GangMonitor::has_full_disk(Gang& gang) const {
  const std::size_t dropped = members_worth_dropping(gang);
  if (dropped == 0) return false;
  const GangMember& first = gang.members.front();
  const bool must_go =
      first.cannot_save && dropped == 1 && !job_.faults.excluded().suspects(first.borrowed.node);
  if (!must_go && !job_.can_do_without(gang, &GangMember::cannot_save)) return false;
  for (GangMember& member : gang.members) {
    if (member.cannot_save) blame(member, "its disk has no room for a checkpoint");
  }
  return true;
}

void GangMonitor::start_a_link_test() {
  Health* next = nullptr;
  for (auto& [epoch, gang] : job_.gangs) {
    Health& health = gang.health;
    if (gang.broken_at || health.testing_since || !health.ailing || job_.now < health.test_due)
      continue;
    if (!next || health.test_due < next->test_due) next = &health;
  }
  if (!next || job_.now < link_test_due_) return;
  link_test_due_ = job_.now + kSlowLink;
  next->testing_since = job_.now;
  ++next->tests;
}

std::size_t GangMonitor::replacements_wanted(const Gang& gang) const {
  const std::size_t slow_disks = std::ranges::count_if(gang.members, &GangMember::disk_crawls);
  return members_worth_dropping(gang) + members_that_delay_resuming(gang).size() +
         std::min(kFaultyNodes, slow_disks) +
         std::ranges::count_if(gang.members, &GangMember::has_bad_link);
}

void GangMonitor::take_pace(Gang& gang) {
  Health& health = gang.health;
  ++health.looks;
  health.idle_looks += gang.all_wait(kLeaderReportInterval);
  const Seconds window = job_.now - health.window_began;
  if (window < kPaceWindow) return;

  const JobCosts costs = gang.costs();
  const double work = costs.work - health.before_window.work;
  const double traffic = (costs.bytes_sent - health.before_window.bytes_sent) / window.count();
  const bool collapsed = work <= least_pace() * (window * gang.size()).count();
  const bool unsaved =
      !gang.duplicate && !gang.leaves_saving_to_another &&
      job_.now - gang.saved_at > saved_.checkpoint_interval(gang) + kMostTimeBetweenPlaces;
  const bool idle =
      collapsed && traffic < store::kTrickleRate && 5 * health.idle_looks >= 4 * health.looks;
  health.ailing = collapsed || unsaved;
  health.collapsed_for = collapsed ? health.collapsed_for + window : Seconds{};
  if (!collapsed && !job_.faults.has_rested()) job_.held_up_since.reset();
  health.idle_for = idle ? health.idle_for + window : Seconds{};
  if (!idle) health.fast_since.reset();
  health.still_for = work > 0 || !gang.has_task() ? Seconds{} : health.still_for + window;
  health.window_began = job_.now;
  health.before_window = costs;
  health.looks = health.idle_looks = 0;
  if (health.ailing) return;
  health.vain_tests = 0;
  health.network_was_slow = false;
  health.test_due = job_.now;
  for (GangMember& member : gang.members) member.bad_link.clear();
}

// In runs of the job for each second of a member.
double GangMonitor::least_pace() const {
  const JobCosts& costs = job_.progress.costs;
  const Seconds spent = costs.computing + costs.waiting + costs.checkpointing;
  const double own = spent > Seconds{} ? costs.work / spent.count() : 0;
  const double predicted =
      job_.shape.work > Seconds{} ? job_.shape.work_of_runs() / job_.shape.work.count() : 0;
  return std::max(own / kCollapse, predicted / kCollapseAgainstPrediction);
}

void GangMonitor::note_link_test(Gang& gang, Rank rank, const LinkTest& test) {
  Health& health = gang.health;
  if (!health.testing_since || test.number != health.tests) return;
  if (!health.answered.insert(rank).second) return;
  health.links.insert(health.links.end(), test.links.begin(), test.links.end());
}

bool GangMonitor::has_bad_link(Gang& gang) {
  Health& health = gang.health;
  if (!health.testing_since) return false;
  const bool all_in =
      health.answered.size() == (health.testers.empty() ? gang.size() : health.testers.size());
  if (!all_in && job_.now - *health.testing_since < kLinkTestLimit) return false;
  const std::vector<LinkTime> links = std::exchange(health.links, {});
  const bool confirms = !std::exchange(health.testers, {}).empty();
  health.answered.clear();
  // A test speaks for the time at which it began, and a link may have gone bad just after.
  health.test_due =
      std::max(job_.now + kLinkTestInterval,
               *health.testing_since + backed_off(kLinkTestInterval, health.vain_tests++));
  health.testing_since.reset();
  if (!health.ailing) return false;
  for (const LinkTime& link : links) {
    spdlog::debug("job {}: the link from {} to {} takes {:.2f} s", job_.id, link.from, link.to,
                  link.time.count());
  }

  std::map<NodeId, GangMember*> members;
  for (GangMember& member : gang.members) {
    members[member.borrowed.node.id] = &member;
    member.bad_link.clear();
  }
  const auto doubt = [&](const NodeId& id) {
    return 2 * job_.faults.excluded().suspects(members.at(id)->borrowed.node) +
           (id != job_.settings.self.id);
  };
  const auto ids = std::views::keys(members);
  const std::vector<BadlyLinked> blamed = judge_links(links, {ids.begin(), ids.end()}, doubt);
  const bool fast = links_are_fast(links);
  const bool network_was_slow = std::exchange(health.network_was_slow, blamed.empty() && !fast);
  health.fast_since = fast ? std::optional(health.fast_since.value_or(job_.now)) : std::nullopt;
  if (!confirms) health.testers = testers_to_confirm(links, blamed, network_was_slow);
  if (!health.testers.empty()) {
    health.testing_since = job_.now;
    ++health.tests;
    return false;
  }
  for (const BadlyLinked& one : blamed) members.at(one.node)->bad_link = one.trouble;
  // A suspect may have got better. But bad nodes must not take turns faster than work is saved.
  unsigned& left = job_.faults.links_left();
  const bool has_waited = health.vain_tests >> (left - std::min<unsigned>(left, kFaultyNodes)) > 1;
  const bool has_better = job_.loan.could_leave_suspects ||
                          job_.can_do_without(gang, &GangMember::has_bad_link,
                                              has_waited ? Spares::kAny : Spares::kTrusted);
  bool broken = false;
  for (const BadlyLinked& one : blamed) {
    GangMember& member = *members.at(one.node);
    const bool is_needed = !has_better && job_.faults.excluded().suspects(member.borrowed.node);
    if (is_needed && !one.dead) {
      job_.faults.suspect(member.borrowed.node, job_.now);
    } else if (left < kFaultyNodes || has_waited) {
      broken = blame(member, one.trouble);
    }
  }
  left += broken;
  // New connections get through where the gang's own do not. Only idleness between two tests that
  // found fast links shows that, since before the first the whole network may have been slow.
  const bool stayed_idle =
      health.fast_since && health.window_began - *health.fast_since >= kPaceWindow;
  broken |= blamed.empty() && stayed_idle && health.idle_for >= kIdleLimit &&
            job_.faults.may_regroup_on_a_guess();
  if (!broken && blamed.empty() && health.vain_tests == 1) {
    spdlog::info("job {}: gang {} is slow to advance or to save, with no link to blame", job_.id,
                 gang.epoch);
  }
  return broken;
}

std::vector<Rank> GangMonitor::members_that_delay_resuming(const Gang& gang) const {
  if (!job_.should_have_resumed(gang) || gang.broken_at || gang.duplicate) return {};
  const std::vector<Rank> slow = gang.slow_to_restore(job_.shape.sum_bytes);
  return job_.faults.could_blame(slow.size()) ? slow : std::vector<Rank>{};
}

// None if so many lack room that others would too, or if more would be redone than is left to do.
std::size_t GangMonitor::members_worth_dropping(const Gang& gang) const {
  const std::size_t count = std::ranges::count_if(gang.members, &GangMember::cannot_save);
  // One more than can be faulty: the job's own files have so many copies, which take room too.
  if (count == 0 || !job_.faults.could_blame(count == kFaultyNodes + 1 ? count - 1 : count))
    return 0;
  if (!gang.has_task() || gang.broken_at) return 0;
  const std::uint64_t unsaved =
      gang.step - std::min(gang.step, saved_.saved_step(gang.assignment.task));
  return unsaved < gang.last_step - gang.step ? count : 0;
}

// For the job's status. It has no figures that change, since each change is a write.
std::string GangMonitor::hindrance() const {
  for (const auto& [epoch, gang] : job_.gangs) {
    if (gang.duplicate) continue;
    for (const GangMember& member : gang.members) {
      if (member.bad_link.empty() && !member.disk_crawls) continue;
      return fmt::format("it is slowed by node {}, and has found no better one: {}",
                         member.borrowed.node.id,
                         member.disk_crawls ? "its disk is too slow" : member.bad_link);
    }
    // Such a gang has no steps to show, and is not listed.
    if (gang.assignment.kind == Assignment::Kind::kAssembly &&
        job_.now - gang.formed_at >= kQuickWork) {
      return fmt::format("its sums are being added up and stored, by node {}",
                         gang.members.front().borrowed.node.id);
    }
    if (gang.health.still_for < kLongestWaitForOne) continue;
    return fmt::format("a gang has shown no progress for over {:.0f} s, {}",
                       kLongestWaitForOne.count(),
                       gang.step == gang.first_step
                           ? "while reading its inputs or a checkpoint, or in its first step"
                           : "within one step, or while storing its sum");
  }
  // The status shows the cause of a save that has failed, unless a hindrance hides it.
  if (!job_.progress.unsaved.empty() || !job_.progress.breaks.complaint().empty()) return "";
  for (const auto& [epoch, gang] : job_.gangs) {
    if (saved_.is_overdue(gang)) {
      return "a checkpoint is overdue, so a failure would cost more work than usual: the save is "
             "slow, or the present step has no place for one";
    }
    if (gang.has_task() && !gang.duplicate && gang.size() < job_.shape.nodes_to_resume) {
      return fmt::format(
          "it runs on {}, since the {} that would resume it within {:.0f} s of a failure are not "
          "to be had",
          format_count(gang.size(), "node"), job_.shape.nodes_to_resume,
          kPromisedResumeTime.count());
    }
  }
  return "";
}

}  // namespace harrow::schedule
