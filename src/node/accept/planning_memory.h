// The memory in which one job is unpacked and planned. That is the part of the cap which is held
// back from gangs, and for a larger network also what the node's gang does not use.
#pragma once

#include <functional>

#include "base/confinement.h"
#include "base/units.h"
#include "node/accept/unsuited.h"
#include "node/config.h"
#include "prepare/planning.h"
#include "schedule/gang_memory.h"

namespace harrow {

// On a node that has no gang.
Bytes most_planning_memory(Bytes cap);

class PlanningMemory {
 public:
  PlanningMemory(const NodeConfig& config, GangMemory& gang_memory, std::stop_token stop);
  ~PlanningMemory();

  Bytes size() const { return size_; }
  // With the gang's part.
  Bytes largest_size() const { return largest_size_; }

  // Borrows from the gang's part until it has at least `least`, and up to `most` if that is free.
  // Otherwise throws Unsuited.
  void enlarge(Bytes least, Bytes most);

  // Stops with the constructor's, and when a gang needs what was borrowed.
  std::stop_token stop() const { return stop_.get_token(); }

  // Runs `work` within this memory, which it enlarges as needed, and ends it once it
  // is stopped or out of time: see base/confinement.h. Then throws Unsuited, TooLarge, Unavailable
  // if its client has gone, or Refused if it took too long.
  void confine(const std::function<void()>& work);

  // Gives the next stage of that work so much processor time.
  void allow(Seconds time);

 private:
  bool try_to_enlarge(Bytes least, Bytes most);
  Bytes grant(Bytes needed);
  [[noreturn]] void explain(const Breach& breach) const;

  const Bytes cap_, largest_size_;
  std::atomic<Bytes> size_;  // Any of the search's threads may enlarge it.
  GangMemory& gang_memory_;
  const std::stop_token client_stop_;
  std::stop_source stop_;
  const std::stop_callback<std::function<void()>> forward_stop_;
  std::optional<GangMemory::Loan> loan_;
  Confinement confinement_;
  Seconds allowed_{};
};

}  // namespace harrow
