#include "plan/share_among_threads.h"

#include <gtest/gtest.h>

#include "plan/layout/lay_out.h"
#include "plan/testing/examples.h"

namespace harrow::layout {
namespace {

Plan shared(const Example& example, Bytes memory, unsigned threads) {
  ClusterProfile profile{.memory = memory, .embedded = true};
  Plan plan = *lay_out(example.network, example.path, example.slicing, profile, {}).plan;
  profile.threads = threads;
  share_among_threads(plan, profile);
  EXPECT_LE(plan.prediction.peak_node_bytes, memory);
  return decode_plan(encode_plan(plan));
}

TEST(ShareAmongThreads, AsManyTakeWholeBlocksAsTheMemoryAllows) {
  const Example strip = strip_example(11, 12, 4);
  const Program roomy = shared(strip, 4 * GiB, 32).program;
  EXPECT_EQ(roomy.threads, 32u);
  EXPECT_LT(shared(strip, 384 * MiB, 32).program.threads, 32u);
  int shared_phases = 0;
  for (const Operation& operation : roomy.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase || roomy.threads_per_run(*phase) == 1) continue;
    ++shared_phases;
    EXPECT_LE(volume(phase->block_modes), 16u);
  }
  EXPECT_GT(shared_phases, 0);
  EXPECT_TRUE(roomy.cut_for_one_thread);
}

TEST(ShareAmongThreads, SmallSlicesGoSideBySide) {
  Example example = strip_example(6, 6, 2);
  for (IndexId index = 20; index < 32; ++index) example.slicing.push_back({index, 2});
  EXPECT_EQ(shared(example, 1 * GiB, 8).program.slices_at_once, 8u);
}

}  // namespace
}  // namespace harrow::layout
