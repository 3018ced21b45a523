// Finds the voters whose members work and whose nodes keep their leases, though those nodes cannot
// be called. Such a voter can neither manage the others nor help to restart them. Pure.
#pragma once

#include <algorithm>
#include <map>

#include "ledger/etcd/member_client.h"
#include "ledger/tunables.h"

namespace harrow {

class SilentNodes {
 public:
  // By member: whether its node has just answered. Any that was not asked starts afresh, and so do
  // all unless most have answered, since the fault may then be the asker's.
  void note(const std::map<MemberId, bool>& answered, Clock::time_point now) {
    const std::size_t heard = std::ranges::count_if(answered, [](auto& one) { return one.second; });
    std::map<MemberId, Clock::time_point> since;
    for (const auto& [id, has_answered] : answered) {
      if (has_answered || 2 * heard <= answered.size()) continue;
      since[id] = since_.contains(id) ? since_.at(id) : now;
    }
    since_ = std::move(since);
    last_asked_ = now;
  }

  bool has_suspects() const { return !since_.empty(); }

  bool includes(MemberId id) const {
    return since_.contains(id) && last_asked_ >= since_.at(id) + kUnregisteredAllowance;
  }

 private:
  std::map<MemberId, Clock::time_point> since_;
  Clock::time_point last_asked_;
};

}  // namespace harrow
