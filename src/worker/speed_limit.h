// Holds a member to a number of flops a second, so that a job lasts a known time on any processor.
#pragma once

#include <optional>
#include <stop_token>

#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "base/units.h"

namespace harrow::schedule {

// For the whole process, which sets it as it starts: see `--max-flops`. It is off because it only
// slows jobs. Turn it on to watch a fault strike a small job (journal/decisions/speed-limit.md).
inline std::optional<double> max_flops_per_second;

class SpeedLimit {
 public:
  // Waits until the flops since the last call have had their time. Idle time earns no credit.
  void keep(double flops_so_far, const std::stop_token& stop) {
    if (!max_flops_per_second) return;
    const Seconds due{(flops_so_far - flops_) / *max_flops_per_second};
    if (due < kShortestRest) return;
    const hang_detection::Waiting resting;
    rest(due - (Clock::now() - since_), stop);
    flops_ = flops_so_far;
    since_ = Clock::now();
  }

 private:
  static constexpr Seconds kShortestRest{0.002};

  double flops_ = 0;
  Clock::time_point since_ = Clock::now();
};

}  // namespace harrow::schedule
