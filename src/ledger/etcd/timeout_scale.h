// The factor by which a client lengthens its timeouts for calls to the ledger. A call that times
// out loses its connection, and the next one costs both sides a TLS handshake. With fixed timeouts,
// many clients of a busy ledger would do nothing but handshakes. So each timeout raises the factor,
// and it then decays.
//
// For example, on a small cluster two timeouts in a row raise it from 1 to 1.5 and to 2.25, so that
// a read waits 2.7 s instead of 1.2 s. After 15 s without another, it is back at about 1.1.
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
