#include "ledger/voters/health_check.h"

#include <future>

#include "ledger/tunables.h"

namespace harrow {
namespace {

bool is_bloated(const MemberStatus& status) {
  const Bytes used = status.database_in_use;
  return used <= kMostBytesToDefragment &&
         status.database_size > used + std::max(used, kLeastWasteToDefragment);
}

}  // namespace

std::vector<MemberView> HealthCheck::examine(const Members& members) {
  std::erase_if(histories_, [&](const auto& known) { return !find_member(members, known.first); });
  // Those that were silent are waited for together. The rest share one set of connections.
  std::map<MemberId, std::future<Probe>> probes;
  for (const Member& member : members) {
    probes[member.id] =
        std::async(histories_[member.id].silent ? std::launch::async : std::launch::deferred,
                   [&] { return MemberClient(gateway_, member.node).probe(); });
  }
  std::vector<MemberView> views;
  for (const Member& member : members) {
    History& history = histories_[member.id];
    const Probe probe = probes[member.id].get();
    history.silent = !probe.status && !probe.refused;
    if (probe.status) largest_database_ = std::max(largest_database_, probe.status->database_size);
    const Health health = judge(member, probe, history);
    // One that is lost and still answers, with or without a leader, hands every joining member an
    // old list of members. So it is no better than a silent one.
    views.push_back(
        {.member = member,
         .health = health,
         .leads = probe.status && probe.status->leads() && probe.status->id == member.id,
         .silent = history.silent || (probe.status && health == Health::kLost),
         .bloated = probe.status && is_bloated(*probe.status),
         .ended = probe.refused});
  }
  most_applied_ = 0;
  for (const auto& [id, history] : histories_) {
    most_applied_ = std::max(most_applied_, history.applied);
  }
  return views;
}

Health HealthCheck::judge(const Member& member, const Probe& probe, History& history) {
  if (probe.status && member.node == deposed_) deposed_.reset();
  const bool follows = probe.status && probe.status->id == member.id && probe.status->has_leader();
  // A damaged database can hang etcd's applying while it still answers and votes.
  const bool stuck =
      follows && probe.status->applied == history.applied && history.applied < most_applied_;
  if (follows) history.applied = probe.status->applied;
  if (follows && !stuck) {
    history.last_sound = Clock::now();
    return Health::kSound;
  }
  // A member that has ended is never started again while there is a quorum.
  Seconds allowance = probe.refused ? Seconds::zero() : kVoterSilence;
  // A paused leader's leases run out in its own eyes, and on waking it may have them all revoked
  // (etcd's issue 15247). It must be no member by then.
  if (member.node == deposed_) allowance = Seconds::zero();
  const Seconds copying(largest_database_ / kLeastCopiedBytesPerSecond);
  if (member.learner) allowance = probe.refused ? kStartAllowance : catch_up_allowance_ + copying;
  return Clock::now() >= history.last_sound + allowance ? Health::kLost : Health::kDoubtful;
}

}  // namespace harrow
