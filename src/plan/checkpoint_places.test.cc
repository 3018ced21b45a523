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
  const Bytes disk = least_checkpoint_room(plan, 32) / 32;
  ASSERT_LT(plan.min_nodes, 32u);
  EXPECT_TRUE(fit_checkpoints(plan, kCluster, on_each_disk(disk), 38));
  EXPECT_EQ(plan.min_nodes, 32u);
  EXPECT_GE(plan.gang_size, 32u);
  EXPECT_LE(plan.prediction.checkpoint_bytes, 32 * disk);
}

TEST(CheckpointPlaces, NoMemberSavesMoreThanItsDiskHoldsHoweverTheBlocksDivide) {
  const Plan first = plan_strip();
  for (Rank even = first.min_nodes + 1; even <= 38; ++even) {
    Plan plan = first;
    const Bytes disk = divide_up(least_checkpoint_room(plan), even);
    if (!fit_checkpoints(plan, kCluster, on_each_disk(disk), 100)) continue;
    const std::vector<double> saved = saved_elements(plan.program, plan.min_nodes);
    for (std::size_t i = 0; i < saved.size(); ++i) {
      if (!plan.program.operations[i].checkpoint_after) continue;
      ASSERT_LE(saved[i] * sizeof(Complex), disk) << plan.min_nodes << " nodes, for " << even;
    }
  }
}

TEST(CheckpointPlaces, NothingChangesIfNoNumberOfNodesWouldDo) {
  Plan plan = plan_strip();
  const std::string before = encode_plan(plan);
  EXPECT_FALSE(fit_checkpoints(plan, kCluster, on_each_disk(least_checkpoint_room(plan) / 50), 38));
  EXPECT_EQ(encode_plan(plan), before);
}

}  // namespace
}  // namespace harrow
