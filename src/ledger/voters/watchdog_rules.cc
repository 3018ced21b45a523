#include "ledger/voters/watchdog_rules.h"

#include <algorithm>

#include "ledger/tunables.h"

namespace harrow {

void Lateness::note(const Probe& own, const std::vector<Probe>& others, Seconds elapsed) {
  const auto prompt = [this](const Probe& probe) {
    return probe.status && probe.status->applied >= most_applied_;
  };
  prompt_others_ = std::ranges::count_if(others, prompt);
  // A member that has ended is no sign of overload. Two have, after every restart of the ledger.
  const std::size_t ended = std::ranges::count_if(others, &Probe::refused);
  to_blame_ = !prompt(own) && prompt_others_ > 0 && prompt_others_ + ended >= quorum_;

  const Seconds weight = std::min(elapsed, kLongestWatchRound);
  arrears_ = std::max(Seconds::zero(), arrears_ + (to_blame_ ? weight : -weight * kForgiveness));

  most_applied_ = own.status ? own.status->applied : 0;
  for (const Probe& other : others) {
    if (other.status) most_applied_ = std::max(most_applied_, other.status->applied);
  }
}

bool Lateness::useless() const {
  return to_blame_ && arrears_ >= kArrearsAllowance;
}

}  // namespace harrow
