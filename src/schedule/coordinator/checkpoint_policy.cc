#include "schedule/coordinator/checkpoint_policy.h"

#include <cmath>

#include "ledger/nodes/losses.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

CheckpointPolicy::CheckpointPolicy(const JobShape& shape, std::optional<Seconds> fixed_interval)
    : fixed_interval_(fixed_interval),
      remake_time_(shape.remake_time),
      cost_on_one_node_(shape.checkpoint_bytes / kAssumedCheckpointRate),
      gang_size_(shape.gang_size),
      cost_(cost_on_one_node_ / gang_size_) {}

void CheckpointPolicy::note_gang(std::size_t hosts) {
  if (!is_measured_) cost_ = cost_on_one_node_ / std::min(gang_size_, kSaversPerHost * hosts);
}

Seconds CheckpointPolicy::best_interval(Seconds between_failures) const {
  const Seconds best{std::sqrt(2 * cost_.count() * between_failures.count())};
  const Seconds least =
      std::min(kLeastDefaultCheckpointInterval, between_failures / kCheapSavesPerFailure);
  return std::max({best, 2 * cost_, least});
}

Seconds CheckpointPolicy::interval(Seconds gang_time, std::uint64_t failures,
                                   std::size_t members) const {
  const Seconds own = failures == 0 ? std::max(gang_time, kAssumedFailureInterval)
                                    : (gang_time + kCalmBeforeLosses) / failures;
  const double rate = std::max(1 / own.count(), node_failure_rate_ * static_cast<double>(members));
  const Seconds best = best_interval(Seconds{1 / rate});
  const Seconds whole = fixed_interval_.value_or(best);
  // A save at once would hold next to nothing, so that comes only after loss upon loss.
  return std::clamp(best * (best / (best + lost_)), whole - lost_, whole);
}

Seconds CheckpointPolicy::regroup_time() const {
  return kRegroupTime + 2 * cost_ + remake_time_;
}

}  // namespace harrow::schedule
