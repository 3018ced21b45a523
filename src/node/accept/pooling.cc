#include "node/accept/pooling.h"

#include <algorithm>
#include <numeric>

#include "node/accept/profile.h"
#include "node/tunables.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"
#include "schedule/coordinator/weights.h"
#include "schedule/job_shape.h"
#include "schedule/rooms.h"

namespace harrow {
namespace {

using layout::kSpareNodes;

// What a plan that leaves nodes to spare may cost, against one that does not. Every job would pay
// that, while few meet a lasting failure. Its time also grows by having fewer nodes.
constexpr double kMostFlopsForSpares = 2;
constexpr double kMostTimeForSpares = 4;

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

// `caps` ascend.
std::vector<Bytes> without_largest(std::vector<Bytes> caps) {
  caps.resize(caps.size() - std::min<std::size_t>(caps.size(), kSpareNodes));
  return caps;
}

// The even profile, with as many of the smaller nodes as it takes to have `nodes`, or all.
ClusterProfile widened(const ClusterView& cluster, Rank nodes) {
  ClusterProfile profile = cluster.even;
  if (nodes <= profile.nodes) return profile;
  const std::vector<Bytes>& caps = cluster.caps;
  profile.memory = caps[caps.size() - std::min<std::size_t>(nodes, caps.size())];
  profile.nodes = caps.end() - std::ranges::lower_bound(caps, *profile.memory);
  if (cluster.pooled) profile.cores = cluster.pooled->cores;
  return profile;
}

// The even profile of some of the cluster's nodes.
ClusterProfile profile_of_part(const ClusterView& cluster, const std::vector<Bytes>& caps) {
  const ClusterProfile& whole = cluster.pooled ? *cluster.pooled : cluster.even;
  std::vector<NodeProfile> nodes;
  for (const Bytes cap : caps) nodes.push_back({.memory_cap = cap, .threads = whole.threads});
  ClusterProfile part = profile_of(std::move(nodes), whole.rates);
  part.cores = std::min(whole.cores, part.nodes * part.threads);
  return part;
}

// The planner takes the work to be spread evenly over the cores. But a node that holds more of the
// blocks also computes more of them. None if the real nodes cannot hold the job after all.
std::optional<Seconds> real_time(const Plan& pooled, const std::vector<Bytes>& caps) {
  const JobShape shape = shape_of(pooled, caps);
  if (!holds(caps, shape)) return std::nullopt;
  std::vector<MemberCapacity> capacities;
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

bool holds(const std::vector<Bytes>& caps, const JobShape& shape) {
  schedule::GangCapacity all(shape);
  for (const Bytes cap : caps) all.add(cap);
  return all.holds_job();
}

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
  const ClusterProfile profile = widened(cluster, options.gang_size.value_or(1));
  if (!cluster.pooled || options.gang_size > cluster.caps.size()) return plan_for_profile(profile);
  std::string even;  // Kept encoded, since two whole plans would take too much memory.
  Seconds even_time{};
  try {
    Plan plan = plan_for_profile(profile);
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

Plan with_nodes_to_spare(Plan plan, const ClusterView& cluster, PlanOptions options,
                         const PlanWith& make) {
  const std::vector<Bytes> rest = without_largest(cluster.caps);
  if (options.gang_size || rest.empty()) return plan;
  const bool equal = cluster.caps.front() == cluster.caps.back();
  if (equal ? plan.min_nodes <= rest.size() : holds(rest, shape_of(plan, cluster.caps)))
    return plan;

  const double flops = plan.prediction.flops;
  const Seconds time = plan.prediction.time;
  options.path = plan.path;
  options.ceiling /= 4;
  const std::string first =
      encode_plan(std::exchange(plan, {}));  // To leave the planner its memory.
  try {
    Plan second = make(profile_of_part(cluster, rest), options);
    if (second.prediction.flops <= kMostFlopsForSpares * flops &&
        second.prediction.time <= kMostTimeForSpares * time) {
      return second;
    }
  } catch (const Refused&) {
    // The first plan still runs, and its acceptance warns.
  }
  return decode_plan(first);
}

std::optional<std::string> spare_nodes_warning(const JobShape& shape, std::vector<Bytes> caps) {
  std::ranges::sort(caps);
  if (holds(without_largest(caps), shape)) return std::nullopt;
  return fmt::format(
      "it needs {} with up to {} of memory for computing, so {} live nodes may not hold it after "
      "two failures; it would then pause until nodes return or are added, or a plan for fewer is "
      "found",
      format_count(shape.min_nodes, "node"), format_bytes(shape.member_bytes), caps.size());
}

ClusterProfile profile_with(Rank nodes, const ClusterView& live, const ClusterView& known) {
  if (nodes <= live.even.nodes) return live.even;
  if (live.pooled && nodes <= live.pooled->nodes) return *live.pooled;
  if (nodes <= live.caps.size()) return widened(live, nodes);
  return nodes <= known.even.nodes ? known.even : known.pooled.value_or(widened(known, nodes));
}

JobShape shape_on(const Plan& plan, const ClusterView& live, const ClusterView& known) {
  const JobShape shape = shape_of(plan, live.caps);
  return holds(live.caps, shape) ? shape : shape_of(plan, known.caps);
}

}  // namespace harrow
