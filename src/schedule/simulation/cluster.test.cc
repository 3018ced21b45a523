// How allocator and coordinators behave together when nothing fails.
#include "schedule/simulation/cluster.h"

#include <gtest/gtest.h>

#include "ledger/jobs/status.h"

namespace harrow::simulation {
namespace {

void run_for(Cluster& cluster, double seconds) {
  cluster.run_until([] { return false; }, Seconds{seconds});
}

JobStatus status(Cluster& cluster, const JobId& job) {
  return *read_job_status(cluster.ledger(), job);
}

TEST(SimulatedCluster, ALongJobMakesRoomForAnotherAndGrowsBackWithoutLosingItsPlace) {
  Cluster cluster({.nodes = 16});
  const JobShape shape{
      .slice_steps = 100'000, .min_nodes = 4, .gang_size = 16, .work = Seconds{1e4}};
  const JobId long_job = cluster.submit("ann", shape, {10});
  run_for(cluster, 30);
  const std::uint64_t step_before = status(cluster, long_job).gangs.at(0).current_step;

  const JobId other = cluster.submit("bob", shape, {1000});
  run_for(cluster, 3);
  EXPECT_EQ(status(cluster, other).state, JobState::kRunning);
  EXPECT_EQ(status(cluster, long_job).gangs.at(0).members.size(), 8u);
  EXPECT_GE(status(cluster, long_job).gangs.at(0).current_step, step_before);

  run_for(cluster, 30);
  EXPECT_EQ(status(cluster, other).state, JobState::kDone);
  EXPECT_EQ(status(cluster, long_job).gangs.at(0).members.size(), 16u);
  EXPECT_EQ(status(cluster, long_job).progress.recoveries, 0u);
}

TEST(SimulatedCluster, AThousandGangsOfOneShareFewCommits) {
  Cluster cluster({.nodes = 1000});
  const JobShape shape{
      .slices = 65'536, .slices_per_range = 8, .slice_steps = 10, .work = Seconds{8192}};
  const JobId job = cluster.submit("ann", shape, {80});
  run_for(cluster, 2);
  EXPECT_EQ(status(cluster, job).gangs.size(), 1000u);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.all_ended(); }, Seconds{60}));
  EXPECT_EQ(status(cluster, job).progress.slices_done, 65'536u);
  EXPECT_LT(status(cluster, job).progress.sequence, shape.ranges() / 20);
}

TEST(SimulatedCluster, ABurstOfSubmissionsIsQueuedAndAllOfItRuns) {
  Cluster cluster({.nodes = 32});
  for (int i = 0; i < 300; ++i) {
    cluster.submit(std::to_string(i % 7), {.slice_steps = 10, .min_nodes = 2, .gang_size = 4},
                   {10});
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.all_ended(); }, Seconds{120}));
  for (const auto& [id, job] : cluster.checker().jobs()) EXPECT_EQ(job.end->state, JobState::kDone);
}

}  // namespace
}  // namespace harrow::simulation
