#include "plan/checkpoint_places.h"

#include <gtest/gtest-spi.h>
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

// In a sweep of a long strip that turns at the end of each row: the share of the wide marked places
// in its second half that have a narrow one to stand in for them (schedule/narrow_checkpoint.h).
double share_with_a_stand_in(int width) {
  constexpr int kRows = 200;
  layout::Example example = layout::strip_example(width, kRows, 4);
  for (int row = 1; row < kRows; row += 2)
    std::ranges::reverse(std::span(example.network.inputs).subspan(row * width, width));
  ClusterProfile cluster{.nodes = 7, .memory = 512 * MiB};
  cluster.rates.flops_per_core = 1e9;
  const Program program = make_plan(example.network, cluster, {.path = example.path}).program;
  const std::vector<double> saved = saved_elements(program);
  const double widest = std::ranges::max(saved);
  double steps = 0, narrow_at = 0, wide = 0, served = 0;
  for (std::size_t i = 0; i < saved.size(); ++i) {
    steps += program.operations[i].steps;
    if (!program.operations[i].checkpoint_after) continue;
    if (2 * saved[i] <= widest) {
      narrow_at = steps;
    } else if (2 * i >= saved.size()) {
      ++wide;
      served += 2 * narrow_at >= steps;
    }
  }
  return served / wide;
}

TEST(CheckpointPlaces, ALongSweepOfALargeTensorHasNarrowPlacesAllAlong) {
  EXPECT_EQ(share_with_a_stand_in(11), 1);
}

// A known issue: see Z43.
TEST(CheckpointPlaces, ALongSweepOfATensorOfUnder128MiBHasNoneYet) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(share_with_a_stand_in(10), 1), "share_with_a_stand_in");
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
