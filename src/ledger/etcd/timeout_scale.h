// How much longer than usual a client waits for the ledger's members. A call that is given up loses
// its connection, and the next costs both sides a TLS handshake. With fixed timeouts, many clients
// of a busy ledger would do nothing else. So each timeout lengthens the next, and time undoes that.
#pragma once

#include <atomic>
#include <mutex>

#include "base/units.h"

namespace harrow {

// For any number of threads.
class TimeoutScale {
 public:
  void set_cluster_size(std::size_t nodes);

  // What the cluster's size alone calls for.
  double least() const { return least_; }

  // From least() to kMostTimeoutScale.
  double factor(Clock::time_point now) const;

  // Whether several calls in a row have timed out lately, which one silent member would not cause.
  bool strained(Clock::time_point now) const;

  // A random time to hold back before asking again, so that a crowd spreads out.
  Seconds pause(Clock::time_point now) const;

  // A call that was made with `factor_used` ran out of time. Calls that do so together count once.
  void note_timeout(double factor_used, Clock::time_point now);

 private:
  double faded(Clock::time_point now) const;

  std::atomic<double> least_ = 1;
  mutable std::mutex mutex_;
  double raised_to_ = 1;
  Clock::time_point raised_at_;
};

}  // namespace harrow
