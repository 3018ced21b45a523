#include "plan/layout/threads.h"

#include <gtest/gtest.h>

#include "plan/memory_bound.h"
#include "plan/testing/examples.h"

namespace harrow::layout {
namespace {

Plan plan_for(const Example& example, const ClusterProfile& profile) {
  return decode_plan(
      encode_plan(*lay_out(example.network, example.path, example.slicing, profile, {}).plan));
}

TEST(Threads, TakeWholeBlocksOfALargeTensorWithinTheCap) {
  const Plan plan = plan_for(strip_example(12, 14, 4), {.memory = 2048 * MiB, .threads = 16});
  double seconds = 0, with_whole_blocks = 0;
  for (const Operation& operation : plan.program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    seconds += operation.seconds;
    if (phase && phase->blocks_at_once == 16) with_whole_blocks += operation.seconds;
  }
  EXPECT_GT(with_whole_blocks, seconds / 2);
  EXPECT_LE(plan.prediction.peak_node_bytes, gang_allowance(2048 * MiB));
}

TEST(Threads, TakeSmallSlicesSideBySideAsFarAsTheCapAllows) {
  Example example = strip_example(6, 6, 2);
  for (IndexId index = 20; index < 32; ++index) example.slicing.push_back({index, 2});
  for (const Bytes cap : {48 * MiB, 1024 * MiB}) {
    const ClusterProfile profile{.nodes = 2, .memory = cap, .threads = 64};
    const Plan plan = plan_for(example, profile);
    const unsigned at_once = plan.program.slices_at_once;
    EXPECT_GT(at_once, 1u);
    EXPECT_EQ(at_once == 64, cap == 1024 * MiB);
    EXPECT_GT(plan.prediction.peak_node_bytes, at_once * bound_memory(plan.program, 1).pool());
    EXPECT_LE(plan.prediction.peak_node_bytes, gang_allowance(cap));
  }
}

}  // namespace
}  // namespace harrow::layout
