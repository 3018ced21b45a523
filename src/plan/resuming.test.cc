#include "plan/resuming.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "plan/layout/testing.h"
#include "plan/memory_bound.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr Bytes kProductionCap = 256'000'000'000;

// Its largest tensor has 4 TiB.
Plan plan_wide_strip(Rank nodes, double disk_rate) {
  const layout::Example example = layout::strip_example(18, 30, 4);
  const ClusterProfile profile{
      .nodes = nodes,
      .memory = kProductionCap,
      .threads = 64,
      .rates = completed({.network_bytes_per_node = std::max(12.5e9, disk_rate),
                          .network_bytes_per_link = std::max(12.5e9, disk_rate),
                          .disk_bytes_per_node = disk_rate},
                         kNominalRates)};
  return lay_out(example.network, example.path, {}, profile, {}).plan.value();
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

TEST(Resuming, WithFastDisksAndLinksMemoryAloneDecides) {
  const Plan plan = plan_wide_strip(512, 100e9);
  EXPECT_FALSE(fits(plan, plan.min_nodes - 1));
}

TEST(Resuming, AClusterThatCannotResumeInTimeStillRunsTheJobAndSaysSo) {
  const Plan plan = plan_wide_strip(32, 0.5e9);
  EXPECT_FALSE(fits(plan, plan.min_nodes - 1));
  EXPECT_THAT(resume_warning(plan.prediction.resume_time, plan.min_nodes).value(),
              AllOf(HasSubstr(fmt::format("a gang of {}", plan.min_nodes)), HasSubstr("60 s")));
}

}  // namespace
}  // namespace harrow
