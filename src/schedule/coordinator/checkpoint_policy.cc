#include "schedule/coordinator/checkpoint_policy.h"

#include <cmath>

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

Seconds CheckpointPolicy::interval(Seconds gang_time, std::uint64_t failures) const {
  if (fixed_interval_) return *fixed_interval_;
  const Seconds between_failures =
      failures == 0 ? std::max(gang_time, kAssumedFailureInterval) : gang_time / failures;
  const Seconds best{std::sqrt(2 * cost_.count() * between_failures.count())};
  return std::max({best, 2 * cost_, kLeastDefaultCheckpointInterval});
}

Seconds CheckpointPolicy::regroup_time() const {
  return kRegroupTime + 2 * cost_ + remake_time_;
}

}  // namespace harrow::schedule
