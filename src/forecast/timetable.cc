#include "forecast/timetable.h"

#include <algorithm>

#include "plan/cost/cost_model.h"
#include "plan/liveness.h"
#include "store/shards/shard_code.h"
#include "store/tunables.h"

namespace harrow::forecast {
namespace {

constexpr double kRedundancy =
    static_cast<double>(store::kMostDataShards + store::kParityShards) / store::kMostDataShards;
// Of the time that its disk takes for a capture, what a member was seen to wait: 0 to 0.8.
constexpr double kSpillWaitedFor = 0.5;
// With so many members to each core, none of it is ever idle.
constexpr double kSaturating = 1024;
// Longer than a stride, so that the tiny operation at which one happens to end does not count.
constexpr Seconds kTimeToAverageSending{2};

}  // namespace

Timetable::Timetable(const Plan& plan, const Site& site, Rank gang_size)
    : threads_(site.hardware().threads), rates_(site.for_gang(gang_size).rates) {
  ClusterProfile profile = slowed_by(pace_of(plan), site.for_gang(gang_size));
  const CostModel model(plan.program, profile);
  const GangRates crowded(profile, plan.program.element, gang_size,
                          kSaturating * concurrent_nodes(profile) / gang_size);
  profile.cores = 0;
  const GangRates alone(profile, plan.program.element, gang_size);

  forming_ = Seconds(alone.forming());
  const std::vector<double> live = saved_elements(plan.program);
  for (std::size_t i = 0; i < live.size(); ++i) {
    const Operation& operation = plan.program.operations[i];
    const auto cost = model.operation(i, alone);
    operations_.push_back(cost.time / operation.period);
    sent_.push_back(cost.bytes_sent / operation.period / gang_size);
    steps_before_.push_back(steps_before_.back() + operation.steps);
    transfer_before_.emplace_back(alone.checkpoint_transfer(live[i] / gang_size));
    held_before_.push_back(live[i] * size_of(plan.program.element) / gang_size);
  }
  const auto whole = [&](const GangRates& rates) {
    const ProgramCost cost = model.program(rates);
    return cost.invariant.time + plan.slices * cost.slice.time;
  };
  busy_share_ = whole(crowded) / kSaturating / whole(alone);
}

double Timetable::sending_from(std::size_t operation) const {
  double bytes = 0;
  Seconds time{};
  for (; operation < sent_.size() && time < kTimeToAverageSending; ++operation) {
    bytes += sent_[operation];
    time += operations_[operation];
  }
  return time > Seconds{} ? bytes / time.count() : 0;
}

CheckpointTimes Timetable::checkpoint(std::size_t operation) const {
  const double held = held_before_[operation];
  const Seconds checksums{held / (rates_.memory_bytes_per_core * threads_)};
  const Seconds spill{kSpillWaitedFor * held / rates_.disk_bytes_per_node};
  const Seconds link{held / rates_.network_bytes_per_node};
  const Seconds transfer = transfer_before_[operation];
  return {.capture = checksums + spill,
          .protect = kRedundancy * transfer,
          .traffic = kRedundancy * link * std::min(rates_.network_load, 1.0),
          .restore = transfer};
}

}  // namespace harrow::forecast
