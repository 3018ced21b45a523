// How much of an exchange's time was a member's own, and how much it only waited for late peers.
//
// All members end an exchange together, so its length does not tell who was slow. But a slow
// member's links all end late, whether its cores or its network are the cause, and any other has
// only that one late link. So a member's own part is over once it has computed its blocks, and
// half of its links have ended.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace harrow {

class LinkEnds {
 public:
  explicit LinkEnds(bool is_wanted) : is_wanted_(is_wanted) {}

  // One to or from this peer has been completed.
  void note_message(Rank peer) {
    if (is_wanted_) latest_[peer] = Clock::now();
  }

  void note_computed() {
    if (is_wanted_) computed_ = Clock::now();
  }

  // At the exchange's end.
  Seconds time_for_late_peers() const {
    if (latest_.empty()) return {};
    std::vector<Clock::time_point> ends;
    for (const auto& [peer, end] : latest_) ends.push_back(end);
    std::ranges::sort(ends);
    return Clock::now() - std::max(computed_, ends[(ends.size() - 1) / 2]);
  }

 private:
  const bool is_wanted_;
  std::map<Rank, Clock::time_point> latest_;
  Clock::time_point computed_;
};

}  // namespace harrow
