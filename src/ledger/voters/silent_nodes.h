// Finds the voters whose members work and whose nodes keep their leases, though those nodes cannot
// be called, or cannot call. Such a voter can neither manage the others nor help to restart them.
// Pure.
#pragma once

#include <algorithm>
#include <map>

#include "ledger/etcd/member_client.h"
#include "ledger/tunables.h"

namespace harrow {

class SilentNodes {
 public:
  enum class Answer {
    kNone,
    kMissesAsker,  // It has answered, but its own calls to the asker's node fail.
    kSound,
    kOwn,  // The asker's node.
  };

  // A call to a silent node holds the manager up, so that is seldom repeated. But a manager that
  // reaches nobody has nothing better to do.
  bool are_to_be_asked(Clock::time_point now) const {
    const bool seldom = !since_.empty() || (missed_any_ && vain_rounds_ == 0);
    return !last_asked_ ||
           now >= *last_asked_ + (seldom ? kSuspectCallInterval : kNodeCallInterval);
  }

  // By member, to calls that began at `asked`. Any that was not asked starts afresh, and so do all
  // unless most are sound, since the fault may then be the asker's.
  void note(const std::map<MemberId, Answer>& answers, Clock::time_point asked) {
    const auto count = [&](Answer answer) -> std::size_t {
      return std::ranges::count(answers, answer, [](auto& one) { return one.second; });
    };
    const bool telling = 2 * (count(Answer::kSound) + count(Answer::kOwn)) > answers.size();
    std::map<MemberId, Clock::time_point> since;
    for (const auto& [id, answer] : answers) {
      if (!telling || answer == Answer::kSound || answer == Answer::kOwn) continue;
      since[id] = since_.contains(id) ? since_.at(id) : asked;
    }
    since_ = std::move(since);
    last_asked_ = asked;
    for (const auto& [id, _] : since_) {
      if (includes(id)) last_found_ = asked;
    }
    missed_any_ = count(Answer::kNone) > 0;
    const bool vain = missed_any_ && count(Answer::kSound) + count(Answer::kMissesAsker) == 0;
    vain_rounds_ = vain ? vain_rounds_ + 1 : 0;
    if (!reached_most_at_ || 2 * count(Answer::kNone) <= answers.size()) reached_most_at_ = asked;
  }

  bool missed_any() const { return missed_any_; }

  bool includes(MemberId id) const {
    return since_.contains(id) && *last_asked_ >= since_.at(id) + kUnregisteredAllowance;
  }

  // If so, its successor or another voter may yet turn out to have the same fault.
  bool found_any_lately() const {
    return last_found_ && last_asked_.value_or(*last_found_) < *last_found_ + kSilentNodeMemory;
  }

  // An earlier manager may have, and how long ago is not known.
  void assume_some_were_found(Clock::time_point now) { last_found_ = now; }

  // It reaches nobody, or has missed most for as long as another voter may be silent.
  bool may_include_asker() const {
    return vain_rounds_ >= kMostVainNodeCalls ||
           (last_asked_ && *last_asked_ >= *reached_most_at_ + kUnregisteredAllowance);
  }

 private:
  std::map<MemberId, Clock::time_point> since_;
  std::optional<Clock::time_point> last_asked_, last_found_, reached_most_at_;
  bool missed_any_ = false;   // In the last round.
  unsigned vain_rounds_ = 0;  // In a row: no other node answered.
};

}  // namespace harrow
