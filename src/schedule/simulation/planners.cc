// Model planners, for the jobs that need another plan. They use the real transactions. Several
// often work for one job at once, and each may pause between its read and its commit.
#include <spdlog/spdlog.h>

#include "ledger/jobs/replanning.h"
#include "ledger/nodes/membership.h"
#include "schedule/passing_on.h"
#include "schedule/simulation/cluster.h"

namespace harrow::simulation {
namespace {

constexpr double kChanceOfATurn = 0.3;  // At each of the coordinator's ticks.
constexpr double kMostPlanningSeconds = 3, kMostCommitSeconds = 0.5;

// It needs all but two of the nodes. Another layout has the same steps, and a fresh plan has a
// quarter more, in twice the slices.
Transaction following(Ledger& ledger, const PlanWanted& wanted, const Nature& nature) {
  const PlanNeed& need = wanted.need();
  const bool goes_on = nature.can_go_on && wanted.record.submission->following->keeps_work;
  if (need.cluster.nodes < nature.fewest_nodes ||
      (need.cause == PlanNeed::Cause::kGrown && !goes_on))
    return refusing_plan(wanted, Refused("simulated"));
  NewPlan plan{
      {.record = wanted.record, .plan = {.digest = digest(bytes_of(encode(wanted.record)))}}};
  JobShape& shape = plan.stored.record.shape;
  shape.min_nodes = need.cluster.nodes - 2;
  plan.following = {need.cluster.nodes, goes_on};
  if (!goes_on) {
    shape.slices *= 2;
    shape.slice_steps = shape.slice_steps * 5 / 8;
    shape.work *= 1.25;
    return schedule::beginning_beside(ledger, wanted, plan);
  }
  shape.gang_size = need.cluster.nodes;
  schedule::Heirs heirs;
  for (const auto& [place, manifest] : schedule::read_manifests(ledger, wanted.record.id))
    heirs[manifest.id] = {manifest.position, manifest.step, {manifest.position}};
  return schedule::going_on_with(ledger, wanted, plan, heirs);
}

Transaction meeting(Ledger& ledger, const PlanWanted& wanted, const Nature& nature) {
  if (wanted.need().follows_cluster()) return following(ledger, wanted, nature);
  if (!nature.second_plan) return refusing_plan(wanted, Refused("simulated"));
  return replacing_plan(wanted, {{.record = {.shape = *nature.second_plan},
                                  .plan = {.digest = digest(bytes_of("second"))}}});
}

}  // namespace

void Cluster::ask_for_plan(MachineNumber machine, CoordinatorShell& shell) {
  std::optional<schedule::AskForPlan> request;
  shell.handle([&](schedule::Coordinator& it, Seconds) { request = it.plan_request(); });
  if (!request || natures_.at(request->job).planners_are_silent || !world_.chance(kChanceOfATurn))
    return;
  const MachineNumber planner = world_.below(world_.machines.size());
  world_.send(machine, planner, [=, this, job = request->job] {
    world_.on(planner, Seconds{world_.uniform(0, kMostPlanningSeconds)},
              [=, this] { end_need(planner, job, machine); });
  });
}

void Cluster::end_need(MachineNumber planner, const JobId& job, MachineNumber asker) try {
  LedgerLink link(world_, ledger_, planner);
  const std::optional<PlanWanted> wanted = read_plan_wanted(link, job);
  if (!wanted) return;
  const PlanNeed& need = wanted->need();
  const bool have_left =
      need.follows_cluster() && read_live_nodes(link).size() < need.cluster.nodes;
  const auto tell = [=, this] {
    handle(asker, job, [=](schedule::Coordinator& it, Seconds now) {
      it.on_plan_reply(have_left ? "further nodes have left meanwhile" : "", now);
    });
  };
  if (have_left) return world_.send(planner, asker, tell);
  world_.on(planner, Seconds{world_.uniform(0, kMostCommitSeconds)},
            [=, this, change = meeting(link, *wanted, natures_.at(job))] {
              world_.commit_from(planner, change);
              world_.send(planner, asker, tell);
            });
} catch (const Unavailable& error) {
  spdlog::debug("job {}: its coordinator must ask again: {}", job, error.what());
}

}  // namespace harrow::simulation
