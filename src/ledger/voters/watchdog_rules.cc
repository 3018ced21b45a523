#include "ledger/voters/watchdog_rules.h"

#include <algorithm>
#include <utility>

namespace harrow {

void Lateness::note(const Observation& own, const std::vector<Observation>& others,
                    Seconds elapsed) {
  const auto keeps_up = [this](const Observation& member) {
    return member.probe.status && member.probe.status->applied >= most_applied_;
  };
  const bool slow_disk = keeps_up(own) && own.sync >= kSlowSync;
  prompt_others_ = std::ranges::count_if(others, [&](const Observation& other) {
    return keeps_up(other) &&
           (!slow_disk || (other.sync && *other.sync * kSlowSyncRatio <= own.sync));
  });
  // A member whose process has ended is no sign of overload. After every restart of the ledger, two
  // of the five are in that state.
  const std::size_t ended =
      std::ranges::count_if(others, [](const Observation& other) { return other.probe.refused; });
  // The link that is down, or slow, may be the leader's fault, and then this member is one of the
  // sound ones.
  const auto leads = [](const Observation& other) {
    return other.probe.status && other.probe.status->has_leader() && other.probe.status->leads();
  };
  const auto follows = [](const Observation& other) {
    return other.probe.status && other.probe.status->has_leader();
  };
  const bool cut_from_leader = own.probe.status && !leads(own) &&
                               std::ranges::any_of(others, follows) &&
                               std::ranges::none_of(others, leads);
  to_blame_ = (slow_disk || !keeps_up(own)) && !cut_from_leader && prompt_others_ > 0 &&
              prompt_others_ + ended >= quorum_;

  const Seconds weight = std::min(elapsed, kLongestWatchdogRound);
  late_time_ =
      std::max(Seconds::zero(), late_time_ + (to_blame_ ? weight : -weight * kForgiveness));

  most_applied_ = own.probe.status ? own.probe.status->applied : 0;
  for (const Observation& other : others) {
    if (other.probe.status) most_applied_ = std::max(most_applied_, other.probe.status->applied);
  }
}

bool Lateness::useless() const {
  return to_blame_ && late_time_ >= kLatenessAllowance;
}

void SlowReads::note(const Observation& own, const std::vector<Observation>& others, Seconds read,
                     Seconds elapsed) {
  const std::optional<MemberStatus>& status = own.probe.status;
  if (!status || !status->has_leader()) return;
  if (const MemberId last = std::exchange(leader_, status->leader); last != leader_) {
    // A former leader waits longer than the rest, or two bad ones could pass the lead to and fro.
    const int factor = last == status->id ? 4 : delay_ >= kLeastDelayAllowance ? 2 : 1;
    allowance_ = std::min(factor * allowance_, kLongestDelayAllowance);
    delay_ = {};
    if (factor > 1) quick_for_ = {};
  }

  for (const Observation& other : others) {
    if (other.should_lead && !other.probe.status) read = std::max(read, other.took);
    if (other.lost_echo) read = std::max(read, kProbeTimeout);
  }
  const auto is_quick = [&](const Observation& member) {
    return member.probe.status && member.probe.status->id != leader_ &&
           member.took * kSlowReadRatio <= read;
  };
  const std::size_t quick = is_quick(own) ? 1 + std::ranges::count_if(others, is_quick) : 0;
  const bool held_up = read >= kSlowRead && quick >= quorum_;

  const Seconds weight = std::min(elapsed, kLongestRoundWithLeader);
  delay_ = std::clamp(delay_ + (held_up ? weight : -weight * kDelayForgiveness), Seconds::zero(),
                      allowance_ + kMostExcessDelay);
  quick_for_ = 2 * delay_ >= kLeastDelayAllowance ? Seconds::zero() : quick_for_ + weight;
  if (quick_for_ >= kDelayMemory) allowance_ = kLeastDelayAllowance;
}

}  // namespace harrow
