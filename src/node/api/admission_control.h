// Limits how many dear requests the whole cluster serves at once. Each node accepts only one job at
// a time, but 1,000 nodes that do so together stall the ledger, and then lose their leases.
//
// The node that keeps the census hands out the permits, from its memory. Nothing rests on them: a
// small cluster has no census and needs none, and while that node does not answer, lots are drawn.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "schedule/node_parts.h"

namespace harrow {

// For any number of threads.
class AdmissionControl {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  explicit AdmissionControl(const NodeParts& parts);

  // Returns what `work` does, or 429 if too many requests are being served.
  HttpResponse admit(const std::function<HttpResponse()>& work);

 private:
  std::optional<Address> find_keeper();
  bool grant(std::uint64_t permit);

  const NodeParts& parts_;
  std::atomic<bool> keeper_failed_ = false;
  std::mutex mutex_;
  std::optional<Address> keeper_;
  Clock::time_point looked_at_;
  Clock::time_point found_at_;
  std::map<std::uint64_t, Clock::time_point> permits_;  // Those that this node has granted.
};

}  // namespace harrow
