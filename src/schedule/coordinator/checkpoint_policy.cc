#include "schedule/coordinator/checkpoint_policy.h"

#include <cmath>
#include <utility>

#include "ledger/nodes/losses.h"
#include "plan/tunables.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Large nodes save far faster than is assumed, which shows in the plan's time to resume.
Seconds assumed_cost_on_one_node(const JobShape& shape) {
  const Seconds assumed{shape.checkpoint_bytes / kAssumedCheckpointRate};
  const Seconds restoring = shape.resume_time - kFailureNoticeTime - shape.remake_time;
  return restoring > Seconds{} ? std::min(assumed, restoring * shape.usual_nodes()) : assumed;
}

}  // namespace

CheckpointPolicy::CheckpointPolicy(const JobShape& shape, std::optional<Seconds> fixed_interval)
    : fixed_interval_(fixed_interval),
      remake_time_(shape.remake_time),
      savers_(shape.gang_size),
      cost_(assumed_cost_on_one_node(shape) / savers_) {}

void CheckpointPolicy::note_gang(std::size_t members, std::size_t hosts) {
  const std::size_t savers = std::min(members, kSaversPerHost * hosts);
  cost_ *= static_cast<double>(std::exchange(savers_, savers)) / savers;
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

Seconds CheckpointPolicy::time_to_grow(double growth) const {
  return kRegroupTime + cost_ + (cost_ + remake_time_) / growth;
}

}  // namespace harrow::schedule
