#include "plan/checkpoint_places.h"

#include <gtest/gtest.h>

#include "plan/liveness.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

const ClusterProfile kCluster{.nodes = 40, .memory = 1 * GiB};

Plan plan_strip() {
  const layout::Example example = layout::strip_example(13, 40, 4);
  return make_plan(example.network, kCluster, {.path = example.path});
}

CheckpointRoom on_each_disk(Bytes room) {
  return [room](Rank gang_size) { return gang_size * room; };
}

TEST(CheckpointPlaces, APlanWhoseCheckpointsFitIsLeftAlone) {
  Plan plan = plan_strip();
  const std::string before = encode_plan(plan);
  EXPECT_TRUE(fit_checkpoints(plan, kCluster, on_each_disk(plan.prediction.checkpoint_bytes), 38));
  EXPECT_EQ(encode_plan(plan), before);
}

TEST(CheckpointPlaces, OnlyTheNarrowPlacesAreKeptIfTheWideOnesDoNotFit) {
  Plan plan = plan_strip();
  for (Operation& operation : plan.program.operations) operation.checkpoint_after = true;
  const Bytes widest = std::ranges::max(saved_elements(plan.program)) * sizeof(Complex);
  plan.prediction.checkpoint_bytes = widest;
  const Rank fewest = plan.min_nodes;

  EXPECT_TRUE(fit_checkpoints(plan, kCluster, on_each_disk(widest / 2 / fewest), 38));
  EXPECT_EQ(plan.min_nodes, fewest);
  EXPECT_LE(plan.prediction.checkpoint_bytes, widest / 2);
  EXPECT_GT(plan.prediction.checkpoint_bytes, widest / 8);
}

TEST(CheckpointPlaces, AJobGetsMoreNodesIfEvenItsNarrowPlacesDoNotFit) {
  Plan plan = plan_strip();
  const Bytes disk = divide_up(least_checkpoint_room(plan), 30);
  ASSERT_LT(plan.min_nodes, 30u);
  EXPECT_TRUE(fit_checkpoints(plan, kCluster, on_each_disk(disk), 38));
  EXPECT_EQ(plan.min_nodes, 30u);
  EXPECT_GE(plan.gang_size, 30u);
  EXPECT_LE(plan.prediction.checkpoint_bytes, 30 * disk);
}

TEST(CheckpointPlaces, NothingChangesIfNoNumberOfNodesWouldDo) {
  Plan plan = plan_strip();
  const std::string before = encode_plan(plan);
  EXPECT_FALSE(fit_checkpoints(plan, kCluster, on_each_disk(least_checkpoint_room(plan) / 50), 38));
  EXPECT_EQ(encode_plan(plan), before);
}

}  // namespace
}  // namespace harrow
