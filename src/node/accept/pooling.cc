#include "node/accept/pooling.h"

#include <algorithm>
#include <numeric>

#include "node/accept/profile.h"
#include "node/tunables.h"
#include "plan/memory_bound.h"
#include "schedule/coordinator/weights.h"
#include "schedule/job_shape.h"
#include "schedule/rooms.h"

namespace harrow {
namespace {

// A node with k times the smallest allowance counts as k small nodes. That is safe, since it needs
// only one copy of what every member holds.
ClusterProfile pool(std::vector<NodeProfile> nodes, Bytes least_cap, const Rates& rates) {
  Rank units = 0;
  for (NodeProfile& node : nodes) {
    units += gang_allowance(std::exchange(node.memory_cap, least_cap)) / gang_allowance(least_cap);
  }
  ClusterProfile pooled = profile_of(std::move(nodes), rates);
  pooled.nodes = units;
  return pooled;
}

bool holds(const std::vector<Bytes>& caps, const JobShape& shape) {
  schedule::GangCapacity all(shape);
  for (const Bytes cap : caps) all.add(cap);
  return all.holds_job();
}

// The planner takes the work to be spread evenly over the cores. But a node that holds more of the
// blocks also computes more of them. None if the real nodes cannot hold the job after all.
std::optional<Seconds> real_time(const Plan& pooled, const std::vector<Bytes>& caps) {
  const JobShape shape = shape_of(pooled, caps);
  if (!holds(caps, shape)) return std::nullopt;
  std::vector<schedule::MemberCapacity> capacities;
  for (const Bytes cap : caps) {
    if (const std::uint64_t room = schedule::room_of(shape, cap)) capacities.push_back({room});
  }
  const Weights weights = schedule::choose_weights(shape.rooms, capacities);
  const double mean = std::reduce(weights.begin(), weights.end(), 0.0) / weights.size();
  return pooled.prediction.time * (std::ranges::max(weights) / mean);
}

bool memory_costs_it_time(const Plan& plan) {
  return (plan.slices > 1 || plan.min_nodes > 1) && plan.prediction.time >= kLeastTimeToPool;
}

// None if it is refused, or would take `to_beat` or longer.
std::optional<Plan> try_pooled(const ClusterView& cluster, const PlanFor& plan_for_profile,
                               Seconds to_beat) {
  try {
    Plan plan = plan_for_profile(*cluster.pooled);
    if (real_time(plan, cluster.caps).value_or(to_beat) < to_beat) return plan;
  } catch (const Refused&) {
    // This refusal would count imaginary small nodes, so the user is shown the other one.
  }
  return std::nullopt;
}

}  // namespace

ClusterView view_of(const std::vector<NodeProfile>& nodes, const Rates& rates) {
  ClusterView view{.even = profile_of(nodes, rates)};
  for (const NodeProfile& node : nodes) view.caps.push_back(node.memory_cap);
  std::ranges::sort(view.caps);
  const ClusterProfile pooled = pool(nodes, view.caps.front(), rates);
  const auto room = [](const ClusterProfile& one) {
    return one.nodes * gang_allowance(*one.memory);
  };
  if (room(pooled) > room(view.even)) view.pooled = pooled;
  return view;
}

Plan plan_for(const ClusterView& cluster, const PlanOptions& options,
              const PlanFor& plan_for_profile) {
  if (!cluster.pooled || options.gang_size > cluster.caps.size()) {
    return plan_for_profile(cluster.even);
  }
  std::string even;  // Kept encoded, since two whole plans would take too much memory.
  Seconds even_time{};
  try {
    Plan plan = plan_for_profile(cluster.even);
    if (!memory_costs_it_time(plan)) return plan;
    even_time = plan.prediction.time;
    even = encode_plan(plan);
  } catch (const Refused& refusal) {
    if (auto pooled = try_pooled(cluster, plan_for_profile, Seconds::max())) {
      return *std::move(pooled);
    }
    throw Refused("{}; nor does it help to pool the {} of all {} nodes", refusal.what(),
                  format_bytes(std::reduce(cluster.caps.begin(), cluster.caps.end())),
                  cluster.caps.size());
  }
  if (auto pooled = try_pooled(cluster, plan_for_profile, even_time)) return *std::move(pooled);
  return decode_plan(even);
}

ClusterProfile profile_with(Rank nodes, const ClusterView& live, const ClusterView& known) {
  if (nodes <= live.even.nodes) return live.even;
  if (live.pooled && nodes <= live.pooled->nodes) return *live.pooled;
  return nodes <= known.even.nodes ? known.even : known.pooled.value_or(known.even);
}

JobShape shape_on(const Plan& plan, const ClusterView& live, const ClusterView& known) {
  const JobShape shape = shape_of(plan, live.caps);
  return holds(live.caps, shape) ? shape : shape_of(plan, known.caps);
}

}  // namespace harrow
