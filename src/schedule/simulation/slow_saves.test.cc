// Holders lose shards while a save is under way, and nodes fail meanwhile.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

// The furthest step of which the ledger names a checkpoint that has all its shards.
std::uint64_t safe_step(Cluster& cluster, const JobId& job) {
  std::uint64_t step = 0;
  for (const auto& [place, manifest] : schedule::read_manifests(cluster.ledger(), job)) {
    if (cluster.members().healths_of({manifest}).at(manifest.id) == CaptureHealth::kWhole)
      step = std::max(step, manifest.step);
  }
  return step;
}

TEST(SlowSaves, AWholeCheckpointGoesOnlyForALaterOneThatIsWhole) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Cluster cluster({.seed = seed, .nodes = 6, .checkpoint_interval = Seconds{2}});
    World& world = cluster.world();
    world.weather.unknown_outcome = seed % 2 ? 0.2 : 0;
    const JobId job = cluster.submit(
        "ann", {.slice_steps = 6000, .min_nodes = 2, .gang_size = 4, .work = Seconds{600}},
        {.steps_per_node_second = 10, .slow_save = Seconds{world.uniform(2, 8)}});
    for (int losses = 0; losses < 12; ++losses) {
      world.after(Seconds{world.uniform(0, 120)},
                  [&] { cluster.members().wear_unfinished_saves(Seconds{world.uniform(1, 30)}); });
    }
    for (const Fault fault : {Fault::kKill, Fault::kPause, Fault::kIsolate}) {
      world.after(Seconds{world.uniform(0, 120)},
                  [&, fault] { strike(cluster, fault, world.below(6), 0, Seconds{15}); });
    }
    std::uint64_t safe = 0;
    const auto has_ended_or_gone_back = [&] {
      const std::uint64_t before = std::exchange(safe, safe_step(cluster, job));
      const bool has_its_sum = !cluster.checker().jobs().at(job).committed.empty();
      return cluster.all_ended() || (safe < before && !has_its_sum);
    };
    cluster.run_until(has_ended_or_gone_back, Seconds{600});
    EXPECT_TRUE(cluster.all_ended()) << "seed " << seed << " is safe only to step " << safe;
  }
  spdlog::set_level(spdlog::level::info);
}

}  // namespace
}  // namespace harrow::simulation
