// Cluster-wide admission control for listing the nodes, so that a burst cannot overload etcd: 1,000
// nodes that did so together would stall the ledger, and then lose their leases.
//
// One elected node, the repairer, grants permits from its memory. It is found through the census
// that it keeps. This is best effort: a small cluster has no census and admits everything, and
// while that node is silent, a random share of the requests is admitted.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "schedule/node_parts.h"

namespace harrow {

// The permits that one node has granted. A user gets another only while more are free than that
// user holds, so one takes at most half of them.
class Permits {
 public:
  // Its upper half stands for the user, and the rest is random.
  static std::uint64_t draw(const Caller& caller);

  bool take(std::uint64_t permit, Clock::time_point now);
  void give_back(std::uint64_t permit) { granted_.erase(permit); }

 private:
  std::map<std::uint64_t, Clock::time_point> granted_;
};

// For any number of threads.
class AdmissionControl {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  explicit AdmissionControl(const NodeParts& parts);

  // Returns what `work` does, or 429 if too many requests are being served.
  HttpResponse admit(const Caller& caller, const std::function<HttpResponse()>& work);

 private:
  std::optional<Address> find_keeper();

  const NodeParts& parts_;
  std::atomic<bool> keeper_failed_ = false;
  std::mutex mutex_;
  std::optional<Address> keeper_;
  Clock::time_point looked_at_;
  Clock::time_point found_at_;
  Permits permits_;
};

}  // namespace harrow
