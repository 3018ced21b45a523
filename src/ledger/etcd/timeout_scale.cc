#include "ledger/etcd/timeout_scale.h"

#include <algorithm>
#include <cmath>

#include "base/random.h"
#include "ledger/tunables.h"

namespace harrow {

void TimeoutScale::set_cluster_size(std::size_t nodes) {
  least_ = std::min(1 + nodes / kNodesPerTimeoutScale, kMostTimeoutScaleForSize);
}

double TimeoutScale::factor(Clock::time_point now) const {
  std::lock_guard lock(mutex_);
  return faded(now);
}

bool TimeoutScale::strained(Clock::time_point now) const {
  return factor(now) > std::max(least(), kTimeoutScaleGrowth);
}

Seconds TimeoutScale::pause(Clock::time_point now) const {
  return kReadTimeout * std::max(0.0, factor(now) - kTimeoutScaleGrowth) * random_fraction();
}

void TimeoutScale::note_timeout(double factor_used, Clock::time_point now) {
  std::lock_guard lock(mutex_);
  raised_to_ = std::max(faded(now), std::min(factor_used * kTimeoutScaleGrowth, kMostTimeoutScale));
  raised_at_ = now;
}

double TimeoutScale::faded(Clock::time_point now) const {
  const Seconds since = std::max<Seconds>(now - raised_at_, Seconds::zero());
  return std::max(least(), raised_to_ * std::exp2(-since / kTimeoutScaleHalfLife));
}

}  // namespace harrow
