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
// With so many members to each core, none of it is ever idle.
constexpr double kSaturating = 1024;

}  // namespace

Timetable::Timetable(const Plan& plan, const Site& site, Rank gang_size)
    : hardware_(site.hardware()), rates_(site.for_gang(gang_size).rates) {
  ClusterProfile profile = site.for_gang(gang_size);
  const CostModel model(plan.program, profile);
  const GangRates crowded(profile, plan.program.element, gang_size,
                          kSaturating * concurrent_nodes(profile) / gang_size);
  profile.cores = 0;
  const GangRates alone(profile, plan.program.element, gang_size);

  forming_ = Seconds(alone.forming());
  const std::vector<double> live = live_elements(plan.program);
  for (std::size_t i = 0; i < live.size(); ++i) {
    const Operation& operation = plan.program.operations[i];
    operations_.push_back(model.operation(i, alone).time / operation.period);
    steps_before_.push_back(steps_before_.back() + operation.steps);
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
  // Each is one pass over the capture.
  const Seconds stream{held / hardware_.stream_bytes_per_second};
  const Seconds link{held / rates_.network_bytes_per_node};
  const Seconds sync{held / rates_.disk_bytes_per_node};
  const Seconds uncached = held > hardware_.page_cache ? sync : Seconds{};

  const Seconds sending =
      std::max({kRedundancy * stream, kRedundancy * link, kRedundancy * sync + uncached});
  // Holders read their shards through, and the writer its capture.
  const Seconds checking = (kRedundancy + 1) * uncached;
  return {.capture = std::max(stream, uncached),
          .protect = sending + checking,
          .traffic = kRedundancy * link * std::min(rates_.network_load, 1.0),
          .restore = std::max(stream, uncached + link)};
}

}  // namespace harrow::forecast
