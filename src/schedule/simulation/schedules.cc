#include "schedule/simulation/schedules.h"

#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/nodes/membership.h"
#include "schedule/rooms.h"

namespace harrow::simulation {
namespace {

constexpr double kStormSeconds = 20;
constexpr double kLongestFaultSeconds = 25;
constexpr Seconds kTimeToFinish{300};
constexpr Bytes kLargeCap = 256 * MiB;

JobShape random_shape(World& world, std::size_t nodes) {
  JobShape shape{.slices = world.chance(0.4) ? 1 : 2 + world.below(30),
                 .slices_per_range = 1 + world.below(5),
                 .slice_steps = 1 + world.below(200),
                 .runs = world.chance(0.2) ? 2u : 1u,
                 .min_nodes = static_cast<Rank>(1 + world.below(world.chance(0.2) ? nodes : 3)),
                 .work = Seconds{world.uniform(0.1, 40)}};
  if (shape.slices > 1) shape.invariant_steps = world.below(300);
  shape.gang_size = shape.min_nodes + world.below(nodes - shape.min_nodes + 1);
  return shape;
}

// All the nodes together hold it, some of them with little or no room.
JobShape random_shape_for_caps(World& world, std::size_t nodes) {
  JobShape shape = random_shape(world, nodes);
  const std::uint64_t small = world.below(60), large = small + 1 + world.below(200);
  shape.rooms = {.whole = 0, .blocks = 1, .by_allowance = {{0, small}, {kLargeCap / 2, large}}};
  Rank usable = 0;
  for (const Machine& machine : world.machines) {
    const std::uint64_t room = schedule::room_of(shape, machine.self.profile.memory_cap);
    if (room > 0 && (usable++ == 0 || world.chance(0.6))) shape.rooms.whole += room;
  }
  shape.rooms.blocks = shape.rooms.whole;
  shape.min_nodes = std::min<Rank>(usable, divide_up(shape.rooms.whole, large));
  shape.gang_size = std::max(shape.gang_size, shape.min_nodes);
  return shape;
}

JobShape random_shape_for_disks(World& world, std::size_t nodes) {
  JobShape shape = random_shape(world, nodes);
  shape.result_bytes = GiB;
  shape.sum_bytes = world.chance(0.5) ? GiB : MiB;
  return shape;
}

void plan_job(Cluster& cluster, const JobShape& shape, const Nature& doubts,
              std::map<JobId, std::set<JobState>>& allowed_ends) {
  World& world = cluster.world();
  Nature nature{shape.steps() / shape.work.count(), world.chance(0.05), false, doubts.further_runs};
  nature.in_doubt = doubts.in_doubt;
  if (nature.in_doubt && world.chance(0.8)) {
    nature.second_plan = random_shape(world, world.machines.size());
    nature.steps_per_node_second =
        std::max(nature.steps_per_node_second,
                 nature.second_plan->steps() / nature.second_plan->work.count());
  }
  nature.saves = shape.result_bytes == 0 || world.chance(0.5);
  const JobId job = cluster.submit(world.chance(0.5) ? "one" : "another", shape, nature);
  allowed_ends[job] = {nature.poisoned ? JobState::kFailed : JobState::kDone};
  if (!world.chance(0.1)) return;
  allowed_ends[job].insert(JobState::kCancelled);
  world.after(Seconds{world.uniform(0, 5)}, [&cluster, job] { cluster.cancel(job); });
}

// The low numbers hold the roles, and are lent first.
MachineNumber random_victim(World& world) {
  return world.below(world.chance(0.5) ? 3 : world.machines.size());
}

void strike_at_random(Cluster& cluster) {
  World& world = cluster.world();
  const auto fault = static_cast<Fault>(world.below(kFaults));
  const MachineNumber victim = random_victim(world);
  const MachineNumber other = world.below(world.machines.size());
  strike(cluster, fault, victim, other, Seconds{world.uniform(0.1, kLongestFaultSeconds)});
}

Weather random_weather(World& world) {
  const auto draw = [&](double most) { return world.chance(0.5) ? world.uniform(0, most) : 0; };
  return {draw(0.15), draw(0.2), draw(0.1), draw(0.3)};
}

void require_nothing_left(Ledger& ledger) {
  for (const char* prefix :
       {"jobs/queue/", "jobs/loan/", "jobs/duty/", "jobs/gangs/", "jobs/work/"}) {
    ledger.scan(prefix, [](Entry entry) { throw Bug("{} was left behind", entry.key); });
  }
}

ClusterSettings settings_for(std::uint64_t seed, std::function<void(Transaction&)> sabotage) {
  return {.seed = seed,
          .nodes = 5 + seed % 4,
          .checkpoint_interval = seed % 3 ? std::optional(Seconds{2}) : std::nullopt,
          .sabotage = std::move(sabotage)};
}

// No job needs more than `lasting_nodes`.
Checksum run_storm(Cluster& cluster, std::size_t lasting_nodes,
                   JobShape (*draw_shape)(World&, std::size_t) = random_shape,
                   const Nature& doubts = {}) {
  World& world = cluster.world();
  world.weather = random_weather(world);
  std::map<JobId, std::set<JobState>> allowed_ends;
  for (auto jobs = 1 + world.below(4); jobs > 0; --jobs) {
    world.after(Seconds{world.uniform(0, 8)},
                [&] { plan_job(cluster, draw_shape(world, lasting_nodes), doubts, allowed_ends); });
  }
  for (auto faults = 1 + world.below(8); faults > 0; --faults) {
    world.after(Seconds{world.uniform(0, kStormSeconds)}, [&] { strike_at_random(cluster); });
  }
  cluster.run_until([] { return false; }, Seconds{kStormSeconds});

  world.weather = {};
  cluster.run_until([&] { return cluster.all_ended(); }, kTimeToFinish);
  for (const auto& [id, job] : cluster.checker().jobs()) {
    require(job.end.has_value(), "job {} is stuck at step {} of {}, with {} nodes: {}", id,
            job.progress.steps_done, job.shape.steps(), job.loan.nodes.size(),
            read_job_status(cluster.ledger(), id)->reason);
    require(allowed_ends.at(id).contains(job.end->state), "job {} ended as {}: {}", id,
            name_of(job.end->state), job.end->reason);
  }
  // Long enough for every fault to end, and for every late message and transaction to land.
  cluster.run_until([] { return false; }, Seconds{kLongestFaultSeconds + 5});
  require_nothing_left(cluster.ledger());
  return cluster.checker().trace();
}

void drain_at_random(Cluster& cluster, Seconds time) {
  World& world = cluster.world();
  const NodeId node = world.machines[random_victim(world)].self.profile.id;
  const Seconds begins{world.uniform(0, kStormSeconds)};
  world.after(begins, [&cluster, node] { mark_as_draining(cluster.ledger(), node); });
  world.after(begins + time, [&cluster, node] { mark_as_staying(cluster.ledger(), node); });
}

}  // namespace

void strike(Cluster& cluster, Fault fault, MachineNumber victim, MachineNumber other,
            Seconds time) {
  World& world = cluster.world();
  Machine& machine = world.machines[victim];
  const Seconds until = world.now() + time;
  switch (fault) {
    case Fault::kKill:
      cluster.kill(victim);
      return world.after(time, [&cluster, victim] { cluster.restart(victim); });
    case Fault::kPause:
      machine.paused_until = std::max(machine.paused_until, until);
      return;
    case Fault::kIsolate:
      strike(cluster, Fault::kCutFromLedger, victim, other, time);
      return strike(cluster, Fault::kCutFromNodes, victim, other, time);
    case Fault::kCutFromNodes:
      for (MachineNumber one = 0; one < world.machines.size(); ++one) world.cut(one, victim, time);
      return strike(cluster, Fault::kMute, victim, other, time);
    case Fault::kCutFromLedger:
      machine.off_ledger_until = until;
      return;
    case Fault::kMute:
      for (MachineNumber one = 0; one < world.machines.size(); ++one) world.cut(victim, one, time);
      return;
    case Fault::kCutLink:
      return world.cut(victim, other, time);
    case Fault::kFillDisk:
      machine.disk_full_until = until;
      return;
    case Fault::kLoseCheckpoints:
      return cluster.members().lose_checkpoints();
    case Fault::kDamageWire:
      machine.damaging_until = until;
      return;
    case Fault::kSlowDisk:
      machine.disk_crawls_until = until;
      return;
    case Fault::kHangWork:
      machine.work_hung_until = std::max(machine.work_hung_until, until);
      return;
    case Fault::kHangRoles:
      machine.roles_hung_until = std::max(machine.roles_hung_until, until);
      return;
    case Fault::kLoseCommits:
      machine.commits_lost_until = std::max(machine.commits_lost_until, until);
      return;
    case Fault::kDropLarge:
      for (MachineNumber one = 0; one < world.machines.size(); ++one)
        world.spoil(victim, one, Link::kDropsLarge, time);
      return strike(cluster, Fault::kLoseCommits, victim, other, time);
    case Fault::kDropLargeOnALink:
      return world.spoil(victim, other, Link::kDropsLarge, time);
    case Fault::kTrickle:
      for (MachineNumber one = 0; one < world.machines.size(); ++one)
        world.spoil(victim, one, Link::kTrickles, time);
      return;
    case Fault::kTrickleOnALink:
      return world.spoil(victim, other, Link::kTrickles, time);
  }
}

Checksum run_schedule(std::uint64_t seed, std::function<void(Transaction&)> sabotage) {
  Cluster cluster(settings_for(seed, std::move(sabotage)));
  return run_storm(cluster, cluster.world().machines.size());
}

Checksum run_schedule_with_further_runs(std::uint64_t seed) {
  Cluster cluster(settings_for(seed, {}));
  return run_storm(cluster, cluster.world().machines.size(), random_shape,
                   {.further_runs = static_cast<std::uint32_t>(1 + seed % 3)});
}

Checksum run_schedule_with_changes_of_plan(std::uint64_t seed) {
  Cluster cluster(settings_for(seed, {}));
  const Checksum trace = run_storm(cluster, cluster.world().machines.size(), random_shape,
                                   {.further_runs = seed % 5 == 0, .in_doubt = true});
  for (const auto& [id, job] : cluster.checker().jobs()) {
    require(!job.end->result || job.plans == 1u + cluster.nature_of(id).second_plan.has_value(),
            "job {} is done after {} plans", id, job.plans);
  }
  return trace;
}

Checksum run_schedule_with_hangs(std::uint64_t seed) {
  Cluster cluster(settings_for(seed, {}));
  World& world = cluster.world();
  const auto hang_for = [&](Seconds time) {
    world.after(Seconds{world.uniform(0, kStormSeconds)}, [&, time] {
      const Fault fault = world.chance(0.5) ? Fault::kHangWork : Fault::kHangRoles;
      strike(cluster, fault, random_victim(world), 0, time);
    });
  };
  hang_for(2 * kTimeToFinish);
  for (auto hangs = world.below(3); hangs > 0; --hangs) {
    hang_for(Seconds{world.uniform(0.1, kLongestFaultSeconds)});
  }
  return run_storm(cluster, world.machines.size() - 1);
}

Checksum run_schedule_on_uneven_nodes(std::uint64_t seed) {
  ClusterSettings settings = settings_for(seed, {});
  settings.caps.assign(1 + seed / 4 % 3, kLargeCap);
  Cluster cluster(settings);
  World& world = cluster.world();
  for (auto slowdowns = 1 + world.below(3); slowdowns > 0; --slowdowns) {
    Machine& machine = world.machines[world.below(world.machines.size())];
    const Seconds begins{world.uniform(0, kStormSeconds / 2)};
    world.after(begins, [&] { machine.slowness = world.uniform(2, 30); });
    world.after(begins + Seconds{world.uniform(1, 60)}, [&] { machine.slowness = 1; });
  }
  return run_storm(cluster, world.machines.size(), random_shape_for_caps);
}

Checksum run_schedule_with_drains(std::uint64_t seed) {
  ClusterSettings settings = settings_for(seed, {});
  const bool uneven = seed / 4 % 2 == 1;
  if (uneven) settings.caps.assign(1 + seed / 8 % 3, kLargeCap);
  Cluster cluster(settings);
  World& world = cluster.world();
  for (auto drains = 1 + world.below(3); drains > 0; --drains) {
    drain_at_random(cluster, Seconds{world.uniform(0.1, kLongestFaultSeconds)});
  }
  if (uneven) return run_storm(cluster, world.machines.size(), random_shape_for_caps);
  drain_at_random(cluster, 2 * kTimeToFinish);
  return run_storm(cluster, world.machines.size() - 1);
}

Checksum run_schedule_with_bad_links(std::uint64_t seed) {
  Cluster cluster(settings_for(seed, {}));
  World& world = cluster.world();
  const auto spoil_for = [&](Seconds time) {
    world.after(Seconds{world.uniform(0, kStormSeconds)}, [&, time] {
      const auto fault = static_cast<Fault>(static_cast<int>(Fault::kLoseCommits) + world.below(5));
      const MachineNumber victim = random_victim(world);
      strike(cluster, fault, victim, world.below(world.machines.size()), time);
    });
  };
  spoil_for(2 * kTimeToFinish);
  for (auto faults = world.below(3); faults > 0; --faults) {
    spoil_for(Seconds{world.uniform(0.1, kLongestFaultSeconds)});
  }
  return run_storm(cluster, world.machines.size() - 1);
}

Checksum run_schedule_with_awkward_jobs(std::uint64_t seed) {
  ClusterSettings settings = settings_for(seed, {});
  settings.disks.assign(settings.nodes - 1 - seed / 4 % 3, seed / 12 % 2 ? 1500 * MiB : 2500 * MiB);
  Cluster cluster(settings);
  return run_storm(cluster, settings.nodes, random_shape_for_disks);
}

}  // namespace harrow::simulation
