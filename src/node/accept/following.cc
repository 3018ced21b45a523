#include "node/accept/following.h"

#include <spdlog/spdlog.h>

#include <numeric>
#include <ranges>

#include "node/tunables.h"
#include "prepare/going_on.h"
#include "prepare/planning.h"
#include "schedule/narrow_checkpoint.h"
#include "schedule/tunables.h"

namespace harrow {
namespace {

using schedule::Manifest;

// A fresh plan may be so many times the work of the old one, or else take so long.
constexpr double kMostGrowthOfWork = 10;
constexpr Seconds kHarmlessTime{60};

// A run may have several, of which any will do. Returns those that are kept.
std::set<CheckpointId> keep_checkpoints(GoingOn& going_on, const schedule::Manifests& manifests) {
  std::set<CheckpointId> kept;
  std::map<std::uint64_t, bool> is_served;  // By slot.
  for (const auto& [place, manifest] : manifests) {
    const GoingOn::Fate fate = going_on.keep(manifest.position);
    if (fate == GoingOn::Fate::kKept) kept.insert(manifest.id);
    is_served[schedule::slot_at(place)] |= fate != GoingOn::Fate::kUnusable;
  }
  if (std::ranges::count(std::views::values(is_served), false) > 0)
    throw Refused("its checkpoint lies within an operation, where no other plan can take over");
  return kept;
}

Plan plan_from(Plan& old, const LeafFile& leaves, const schedule::Manifests& manifests,
               const PlanNeed& need, const ClusterCensus& census, schedule::Heirs& heirs,
               std::stop_token stop) {
  GoingOn going_on(old, leaves);
  const std::set<CheckpointId> kept = keep_checkpoints(going_on, manifests);
  const auto make = [&](const ClusterProfile& profile) {
    return going_on.plan_for(profile, {kTimeToLayOutAgain, stop});
  };
  Plan plan = with_nodes_to_spare(
      plan_for(census.live, {}, make), census.live, {},
      [&](const ClusterProfile& profile, const PlanOptions&) { return make(profile); });
  Planning planning;
  planning.profile_for = [&](Rank gang_size) { return gang_profile(census, gang_size); };
  planning.rates_measured = census.rates.known();
  planning.disks = census.disks;
  plan = finish_plan(
      std::move(plan), [](const Plan& one) { return one.checks; }, {}, planning);

  heirs.clear();
  for (const Manifest& manifest : std::views::values(manifests)) {
    std::optional<schedule::Heir>& heir = heirs[manifest.id];
    if (!kept.contains(manifest.id)) continue;
    Bequest passed = going_on.pass_on({manifest.position, manifest.inheritance}, plan);
    const std::uint64_t step = count_steps(plan.program, 0, passed.position.operation);
    heir = {passed.position, step, std::move(passed.inheritance.value())};
  }
  if (need.cause == PlanNeed::Cause::kGrown) {
    retime(old, gang_profile(census, old.gang_size));
    const double share = plan.prediction.time / old.prediction.time;
    if (share > schedule::kMostTimeOfFasterPlan)
      throw Refused("another layout would take {:.0f}% of the time of its own", 100 * share);
  }
  return plan;
}

}  // namespace

ClusterSize size_of(const ClusterView& cluster) {
  return {static_cast<Rank>(cluster.caps.size()),
          std::reduce(cluster.caps.begin(), cluster.caps.end())};
}

FormerCluster outline_of(const ClusterView& cluster) {
  FormerCluster outline{.threads = cluster.even.threads};
  for (const Bytes cap : cluster.caps) ++outline.nodes_by_cap[cap];
  return outline;
}

bool lacks_some_of(const ClusterCensus& census, const FormerCluster& former) {
  const std::vector<Bytes>& caps = census.known.caps;
  std::ptrdiff_t had = 0;
  for (const auto& [cap, nodes] : former.nodes_by_cap | std::views::reverse) {
    had += nodes;
    if (caps.end() - std::ranges::lower_bound(caps, cap) < had) return true;
  }
  return false;
}

void count_as_absent(ClusterCensus& census, const FormerCluster& former) {
  std::vector<NodeProfile> nodes;
  for (const auto& [cap, count] : former.nodes_by_cap) {
    for (Rank i = 0; i < count; ++i) {
      NodeProfile& node = nodes.emplace_back();
      node.host = std::to_string(nodes.size());
      node.memory_cap = cap;
      node.host_cores = node.threads = former.threads;
    }
  }
  census.known = view_of(nodes, census.rates.for_search());
  std::vector<Bytes>& disks = census.disk_sizes.all;
  if (disks.size() < nodes.size()) disks.resize(nodes.size(), std::ranges::max(disks));
}

void keep_to_live_nodes(ClusterCensus& census, const PlanNeed& need) {
  if (size_of(census.live).memory < need.cluster.memory)
    throw Unavailable("further nodes have left meanwhile");
  census.known = census.live;
}

void require_bearable(const JobShape& fresh, const JobShape& old, const PlanNeed& need) {
  if (fresh.work <= kMostGrowthOfWork * old.work ||
      fresh.work <= kHarmlessTime * need.cluster.nodes)
    return;
  throw Refused(
      "the best is {:.0f} times as much work; to run it so, cancel the job and submit it again",
      fresh.work / old.work);
}

Plan plan_to_go_on(Plan& old, const LeafFile& leaves, const schedule::Manifests& manifests,
                   const PlanNeed& need, const ClusterCensus& census, schedule::Heirs& heirs,
                   std::stop_token stop) {
  const auto [furthest, narrow] = schedule::choices_among(manifests);
  const auto go_on_from = [&](const schedule::Manifests& chosen) {
    Plan plan = plan_from(old, leaves, chosen, need, census, heirs, stop);
    for (const Manifest& manifest : std::views::values(manifests)) heirs.try_emplace(manifest.id);
    return plan;
  };
  try {
    return go_on_from(furthest);
  } catch (const Refused& refusal) {
    if (need.cause != PlanNeed::Cause::kShrunk || narrow.empty()) throw;
    spdlog::info("job {}: it falls back on its last narrow checkpoint, since {}",
                 narrow.begin()->second.id.job, refusal.what());
  }
  return go_on_from(narrow);
}

}  // namespace harrow
