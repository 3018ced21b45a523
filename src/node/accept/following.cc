#include "node/accept/following.h"

#include <spdlog/spdlog.h>

#include <ctime>
#include <numeric>
#include <ranges>

#include "base/version.h"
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

// A new layout makes again the small tensors of a checkpoint, and a stretch of parts that was under
// way. If that is more than this share of a run, the old plan is kept.
constexpr double kMostShareRedone = 0.05;

// A job that grows must be able to go back to the nodes that it had, and to run beside the others.
Bytes memory_to_keep_within(const PlanWanted& wanted, const ClusterCensus& census) {
  const ClusterSize live = size_of(census.live);
  const Rank had = wanted.record.submission.value().following.value().planned_for;
  const Rank share = live.nodes / std::max<std::size_t>(census.unfinished_jobs, 1);
  return live.memory / live.nodes * std::max(wanted.record.shape.min_nodes, std::min(had, share));
}

Plan lay_out_for(const GoingOn& going_on, const ClusterCensus& census, std::stop_token stop) {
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
  return finish_plan(
      std::move(plan), [](const Plan& one) { return one.checks; }, {}, planning);
}

// Sets the heirs of those checkpoints that it takes over. `runs` is by slot.
Plan plan_from(const Plan& old, const LeafFile& leaves, const schedule::Manifests& manifests,
               const PlanWanted& wanted, const ClusterCensus& census, schedule::Heirs& heirs,
               std::map<std::uint64_t, Shares>& runs, std::stop_token stop) {
  GoingOn going_on(old, leaves);
  if (!wanted.progress.further_runs.empty()) going_on.keep_runs();
  if (wanted.need().cause == PlanNeed::Cause::kGrown)
    going_on.keep_within(memory_to_keep_within(wanted, census));
  std::vector<const Manifest*> kept;
  runs.clear();
  for (const auto& [place, manifest] : manifests) {
    if (going_on.keep(manifest.position)) kept.push_back(&manifest);
    Shares& run = runs[schedule::slot_at(place)];
    run = {std::max(run.done, going_on.share_done(manifest.position)),
           std::max(run.kept, going_on.share_kept(manifest.position))};
  }
  for (const auto& [slot, run] : runs) {
    if (wanted.need().cause != PlanNeed::Cause::kGrown && run.done - run.kept > kMostShareRedone) {
      throw Refused(
          "its checkpoint lies within an operation or a stretch of parts, where no other plan can "
          "take over");
    }
  }
  Plan plan = lay_out_for(going_on, census, std::move(stop));
  schedule::Heirs found;
  for (const Manifest* manifest : kept) {
    Bequest passed = going_on.pass_on({manifest->position, manifest->inheritance}, plan);
    const std::uint64_t step = count_steps(plan.program, 0, passed.position.operation);
    found[manifest->id] = {passed.position, step, std::move(passed.inheritance.value())};
  }
  for (auto& [id, heir] : found) heirs[id] = std::move(heir);
  return plan;
}

// One that has lost its proof or its bound still begins with one run, but will need a check.
bool needs_further_run(const Plan& plan) {
  return plan.checks.assurance == Assurance::kMeasured && plan.checks.first_runs == 1 &&
         !plan.norm_proof && !plan.certificate;
}

void require_faster(const Plan& plan, const Plan& old, const std::map<std::uint64_t, Shares>& runs,
                    std::uint32_t stops) {
  const bool adds_run = needs_further_run(plan) && !needs_further_run(old);
  const double time = plan.prediction.time / old.prediction.time;
  if ((1 + adds_run) * time > schedule::kMostTimeOfFasterPlan) {
    throw Refused("another layout would take {:.0f}% of the time of its own",
                  100 * (1 + adds_run) * time);
  }
  for (const auto& [slot, run] : runs) {
    if (!may_grow_from(run, time, adds_run, stops))
      throw NotNow("another layout could take over too little from the place of its checkpoint");
  }
}

// Whether that cluster had more nodes of some size or above than this one knows.
bool lacks_some_of(const ClusterCensus& census, const FormerCluster& former) {
  const std::vector<Bytes>& caps = census.known.caps;
  std::ptrdiff_t had = 0;
  for (const auto& [cap, nodes] : former.nodes_by_cap | std::views::reverse) {
    had += nodes;
    if (caps.end() - std::ranges::lower_bound(caps, cap) < had) return true;
  }
  return false;
}

// A plan is then made as if these nodes all lived, and none were drained.
void count_as_live(ClusterCensus& census, ClusterView nodes) {
  DiskSizes& disks = census.disk_sizes;
  disks.all.resize(std::max(disks.all.size(), nodes.caps.size()), std::ranges::max(disks.all));
  disks.present = disks.all.size();
  census.live = census.known = std::move(nodes);
}

ClusterView view_of_former(const FormerCluster& former, const Rates& rates) {
  std::vector<NodeProfile> nodes;
  for (const auto& [cap, count] : former.nodes_by_cap) {
    for (Rank i = 0; i < count; ++i) {
      NodeProfile& node = nodes.emplace_back();
      node.host = std::to_string(nodes.size());
      node.memory_cap = cap;
      node.host_cores = node.threads = former.threads;
    }
  }
  return view_of(nodes, rates);
}

// A search has its time by the clock, so a node that was held up may have found little.
void prepare_unhindered(const Prepare& prepare, const AdjustCensus& adjust) {
  constexpr double kLeastShareOfACore = 0.1;
  constexpr Seconds kNoticeableTime{5};
  const auto began = Clock::now();
  const std::clock_t ticks = std::clock();
  try {
    prepare(adjust);
  } catch (const TooLarge&) {
    throw;
  } catch (const Refused& refusal) {
    const Seconds took = Clock::now() - began, used{1.0 * (std::clock() - ticks) / CLOCKS_PER_SEC};
    if (took < kNoticeableTime || used > kLeastShareOfACore * took) throw;
    throw NotNow("this node was held up while it planned, and found that {}", refusal.what());
  }
}

}  // namespace

bool may_grow_from(Shares run, double time, bool adds_run, std::uint32_t stops) {
  const bool keeps_all = run.done - run.kept <= kMostShareRedone;
  if (keeps_all && !adds_run) return true;
  const bool has_overtaken =
      time * (1 - run.kept + adds_run) <= schedule::kMostTimeOfFasterPlan * (1 - run.done);
  return has_overtaken && (keeps_all || stops > 1);
}

ClusterSize size_of(const ClusterView& cluster) {
  return {static_cast<Rank>(cluster.caps.size()),
          std::reduce(cluster.caps.begin(), cluster.caps.end())};
}

FormerCluster outline_of(const ClusterView& cluster) {
  FormerCluster outline{.threads = cluster.even.threads};
  for (const Bytes cap : cluster.caps) ++outline.nodes_by_cap[cap];
  return outline;
}

void prepare_for_any_cluster(const Prepare& prepare, const FormerCluster& former) {
  std::vector<ClusterView> larger;
  bool had_larger_node = false;
  AdjustCensus adjust = [&](const ClusterCensus& census) {
    if (lacks_some_of(census, former)) {
      larger.push_back(view_of_former(former, census.rates.for_search()));
      had_larger_node = larger.back().caps.back() > census.known.caps.back();
    }
    if (census.live.caps != census.known.caps) larger.push_back(census.known);
  };
  while (true) {
    try {
      return prepare_unhindered(prepare, adjust);
    } catch (const NotNow&) {
      throw;
    } catch (const Refused& refusal) {
      if (larger.empty() && had_larger_node && dynamic_cast<const TooLarge*>(&refusal))
        throw NotNow("{}; it waits for a node like those that accepted it", refusal.what());
      if (larger.empty()) throw;
    }
    adjust = [nodes = larger.back()](ClusterCensus& census) { count_as_live(census, nodes); };
    larger.pop_back();
  }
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

Plan plan_to_go_on(Plan& old, const LeafFile& leaves, schedule::Manifests manifests,
                   const PlanWanted& wanted, const ClusterCensus& census, Handing& handing,
                   const ProveAgain& prove, std::stop_token stop) {
  if (!can_hand_over(old)) throw Refused("no other layout can take over the work of its plan");
  handing = {Handing::Kind::kAll};
  for (const Manifest& manifest : std::views::values(manifests)) handing.heirs[manifest.id];
  const schedule::Manifests stand_ins = schedule::take_stand_ins(manifests);
  const bool has_grown = wanted.need().cause == PlanNeed::Cause::kGrown;
  std::map<std::uint64_t, Shares> runs;
  Plan plan;
  try {
    plan = plan_from(old, leaves, manifests, wanted, census, handing.heirs, runs, stop);
  } catch (const Refused& refusal) {
    if (has_grown) throw NotNow("{}", refusal.what());
    if (stand_ins.empty() || active_format() < kFormatOfKeptPlans) throw;
    spdlog::info("job {}: it tries its last narrow checkpoint, since {}", wanted.record.id,
                 refusal.what());
    handing.kind = Handing::Kind::kStandIns;
    plan = plan_from(old, leaves, stand_ins, wanted, census, handing.heirs, runs, stop);
  }
  if (plan.checks.audited) plan.norm_proof = prove(plan);
  if (has_grown) {
    retime(old, gang_profile(census, old.gang_size));
    require_faster(plan, old, runs, wanted.progress.following.stops_to_grow);
  }
  return plan;
}

}  // namespace harrow
