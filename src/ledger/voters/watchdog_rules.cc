#include "ledger/voters/watchdog_rules.h"

#include <algorithm>

#include "ledger/tunables.h"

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
  // The link that is down may be the leader's fault, and then this member is one of the sound ones.
  const auto leads = [](const Observation& other) {
    return other.probe.status && other.probe.status->has_leader() && other.probe.status->leads();
  };
  const auto follows = [](const Observation& other) {
    return other.probe.status && other.probe.status->has_leader();
  };
  const bool cut_from_leader = own.probe.status && !follows(own) &&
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

}  // namespace harrow
