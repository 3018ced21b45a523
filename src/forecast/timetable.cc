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

}  // namespace

Timetable::Timetable(const Plan& plan, const Site& site, Rank gang_size)
    : threads_(site.hardware().threads), rates_(site.for_gang(gang_size).rates) {
  ClusterProfile profile = site.for_gang(gang_size);
  const CostModel model(plan.program, profile);
  const GangRates crowded(profile, plan.program.element, gang_size,
                          kSaturating * concurrent_nodes(profile) / gang_size);
  profile.cores = 0;
  const GangRates alone(profile, plan.program.element, gang_size);

  forming_ = Seconds(alone.forming());
  const std::vector<double> live = saved_elements(plan.program);
  for (std::size_t i = 0; i < live.size(); ++i) {
    const Operation& operation = plan.program.operations[i];
    operations_.push_back(model.operation(i, alone).time / operation.period);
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
