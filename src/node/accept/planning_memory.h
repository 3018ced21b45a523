// The memory in which one job is unpacked and planned. That is the part of the cap which is held
// back from gangs, and for a larger network also what the node's gang does not use.
#pragma once

#include <functional>

#include "base/units.h"
#include "network/network.h"
#include "node/config.h"
#include "schedule/gang_memory.h"

namespace harrow {

// An upper estimate of what planning holds, the network and the plan included.
Bytes planning_need(const Network& network);

// On a node that has no gang.
Bytes most_planning_memory(Bytes cap);

class PlanningMemory {
 public:
  PlanningMemory(const NodeConfig& config, GangMemory& gang_memory, std::stop_token stop);
  ~PlanningMemory();

  Bytes size() const { return size_; }
  // With the gang's part.
  Bytes largest_size() const;

  // Borrows from the gang's part until it has at least `least`, and up to `most` if that is free.
  // Otherwise throws a 429, since another node may have more to spare.
  void enlarge(Bytes least, Bytes most);

  // Stops with the constructor's, and when a gang needs what was borrowed.
  std::stop_token stop() const { return stop_.get_token(); }

 private:
  const Bytes cap_;
  Bytes size_;
  GangMemory& gang_memory_;
  std::stop_source stop_;
  const std::stop_callback<std::function<void()>> forward_stop_;
  std::optional<GangMemory::Loan> loan_;
};

}  // namespace harrow
