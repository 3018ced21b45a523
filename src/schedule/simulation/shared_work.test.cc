// Jobs whose slices share most of their work, which each gang of a run has to repeat.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

TEST(SharedWork, EachRunHasAsManyGangsAsItsShapeAllowsAndNoMore) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Cluster cluster({.seed = seed, .nodes = 12, .checkpoint_interval = Seconds{2}});
    World& world = cluster.world();
    const JobShape shape{.slices = 8,
                         .invariant_steps = 400,
                         .slice_steps = 10,
                         .runs = 2,
                         .min_nodes = 2,
                         .gang_size = 2,
                         .work = Seconds{96},
                         .gangs_per_run = 1 + seed % 2};
    const JobId job =
        cluster.submit("ann", shape, {.steps_per_node_second = 10, .further_runs = seed % 3 == 0});
    for (int faults = 0; faults < 2; ++faults) {
      world.after(Seconds{world.uniform(5, 25)}, [&] {
        const auto fault = static_cast<Fault>(world.below(kFaults));
        strike(cluster, fault, world.below(12), world.below(12), Seconds{15});
      });
    }
    std::map<std::uint64_t, std::uint64_t> most;  // By run.
    const auto has_ended = [&] {
      std::map<std::uint64_t, std::uint64_t> gangs;
      const JobStatus status = read_job_status(cluster.ledger(), job).value();
      for (const GangStatus& gang : status.gangs) gangs[gang.range / 8] += !gang.duplicate;
      for (const auto& [run, count] : gangs) most[run] = std::max(most[run], count);
      return cluster.all_ended();
    };
    ASSERT_TRUE(cluster.run_until(has_ended, Seconds{300})) << "seed " << seed;
    EXPECT_EQ(cluster.checker().jobs().at(job).end->state, JobState::kDone);
    for (const auto& [run, count] : most) EXPECT_EQ(count, shape.gangs_per_run) << "seed " << seed;
  }
  spdlog::set_level(spdlog::level::info);
}

}  // namespace
}  // namespace harrow::simulation
