#include "plan/cost/resuming.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "plan/memory_bound.h"
#include "plan/testing/examples.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr Bytes kProductionCap = 256'000'000'000;

ClusterProfile production(Rank nodes, double disk_rate) {
  return {.nodes = nodes,
          .memory = kProductionCap,
          .threads = 64,
          .rates = completed({.network_bytes_per_node = std::max(12.5e9, disk_rate),
                              .network_bytes_per_link = std::max(12.5e9, disk_rate),
                              .disk_bytes_per_node = disk_rate},
                             kNominalRates)};
}

// Its largest tensor has 4 TiB.
Plan plan_wide_strip(Rank nodes, double disk_rate, double share = 1, unsigned rows = 30) {
  const layout::Example example = layout::strip_example(18, rows, 4);
  return make_plan(example.network, production(nodes, disk_rate),
                   {.share = share, .path = example.path});
}

bool fits(const Plan& plan, Rank gang_size) {
  return bound_memory(plan.program, gang_size).total() <= gang_allowance(kProductionCap);
}

TEST(Resuming, SlowDisksAskForMoreNodesThanMemoryDoes) {
  const Plan plan = plan_wide_strip(512, 0.5e9);
  EXPECT_TRUE(fits(plan, plan.min_nodes / 2));
  EXPECT_LE(plan.prediction.resume_time, kPromisedResumeTime);
  EXPECT_GE(plan.gang_size, plan.min_nodes);
  // Reading alone, at the disks' full rate, takes most of the time that there is.
  const double reading = plan.prediction.checkpoint_bytes / (plan.min_nodes * 0.5e9);
  EXPECT_THAT(reading, AllOf(testing::Gt(20), testing::Lt(45)));
  EXPECT_FALSE(resume_warning(plan.prediction.resume_time, plan.min_nodes));
}

TEST(Resuming, WithFastDisksAndLinksTheStreamsThatRestoreDecide) {
  // A shorter one would be over before a checkpoint could be written.
  const Plan plan = plan_wide_strip(512, 100e9, 1, 120);
  const double reading =
      plan.prediction.checkpoint_bytes / (plan.min_nodes * kMostStreams * kStreamRate);
  EXPECT_GT(plan.prediction.resume_time, kFailureNoticeTime + Seconds(reading));
  EXPECT_LE(plan.prediction.resume_time, kPromisedResumeTime);
}

TEST(Resuming, AJobThatIsShapedForASmallShareOfTheCoresStillResumesInTime) {
  EXPECT_LE(plan_wide_strip(512, 0.5e9, 1.0 / 64).prediction.resume_time, kPromisedResumeTime);
}

TEST(Resuming, DisksThatAreSlowerThanPlannedForAskForMoreNodes) {
  Plan plan = plan_wide_strip(512, 1e9);
  const ClusterProfile slower = production(512, 0.4e9);
  retime(plan, slower);
  EXPECT_GT(plan.prediction.resume_time, kPromisedResumeTime);
  keep_resume_promise(plan, slower);
  retime(plan, slower);
  EXPECT_LE(plan.prediction.resume_time, kPromisedResumeTime);
}

TEST(Resuming, ALongOperationShowsProgressWithItsFirstBlocks) {
  const Operation operation{.action = Phase{.block_modes = {{.size = 100}}}, .steps = 1};
  const auto first = [&](double whole, Rank gang_size) {
    return time_to_first_progress({}, operation, Seconds{whole}, gang_size).count();
  };
  EXPECT_EQ(first(5, 1), 5);
  EXPECT_EQ(first(100, 1), kLongStep.count());
  EXPECT_DOUBLE_EQ(first(1000, 2), 40);
  EXPECT_EQ(first(1000, 100), 1000);
}

TEST(Resuming, AClusterThatCannotResumeInTimeStillRunsTheJobAndSaysSo) {
  const Plan plan = plan_wide_strip(32, 0.5e9);
  EXPECT_FALSE(fits(plan, plan.min_nodes - 1));
  EXPECT_THAT(resume_warning(plan.prediction.resume_time, plan.min_nodes).value(),
              AllOf(HasSubstr(fmt::format("a gang of {}", plan.min_nodes)), HasSubstr("60 s")));
}

}  // namespace
}  // namespace harrow
