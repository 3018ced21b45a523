// The users whom this node has just given a 429 from its planner. That refusal asks the ledger, and
// holds the planner meanwhile. So it is repeated from memory for a moment, or a user who kept
// asking would hold even a node that is kept for others.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "node/tunables.h"
#include "wire/http_server.h"

namespace harrow {

// For any number of threads.
class TurnedAway {
 public:
  void note(const Caller& caller, const HttpResponse& response, Clock::time_point now) {
    if (response.status != 429 || caller.administrator) return;
    const std::lock_guard lock(mutex_);
    std::erase_if(refusals_, [&](const auto& one) { return !one.second.stands(now); });
    refusals_.insert_or_assign(caller.owner, Refusal{response, now});
  }

  std::optional<HttpResponse> again(const Caller& caller, Clock::time_point now) const {
    const std::lock_guard lock(mutex_);
    const auto found = refusals_.find(caller.owner);
    if (caller.administrator || found == refusals_.end() || !found->second.stands(now)) return {};
    return found->second.response;
  }

 private:
  struct Refusal {
    HttpResponse response;
    Clock::time_point at;
    bool stands(Clock::time_point now) const { return now - at < kRefusalLife; }
  };

  mutable std::mutex mutex_;
  std::map<std::string, Refusal> refusals_;
};

}  // namespace harrow
