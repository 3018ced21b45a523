// Slices that share work (plan/layout/reuse.h) give what slices that share none would.
#include <gtest/gtest.h>

#include <ranges>

#include "execute/embedded.h"
#include "execute/testing/file_checkpoint.h"
#include "execute/testing/problem.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

// A strip, sliced on bonds all along its sweep. Some seeds leave a sliced index open.
struct SlicedStrip {
  explicit SlicedStrip(std::uint64_t seed) : example(draw(seed)), problem(example.network) {
    plan = decode_plan(
        encode_plan(*lay_out(example.network, example.path, example.slicing, {}, {}).plan));
  }

  static layout::Example draw(std::uint64_t seed) {
    const std::uint64_t bond = 2 + seed % 2;
    layout::Example example = layout::strip_example(bond == 2 ? 6 : 4, 6, bond);
    std::vector<IndexId> indices(example.network.sizes.size());
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::shuffle(indices, std::mt19937_64(seed));
    indices.resize(bond == 2 ? 8 : 5);
    for (IndexId index : indices) example.slicing.push_back({index, bond});
    if (seed % 3 == 0) example.network.output = {indices.front()};
    return example;
  }

  // The bytes of the sum, and the flops that it took.
  std::pair<std::string, double> run(SliceRange range, Supervisor& supervisor,
                                     Checkpoint* checkpoint = nullptr) {
    const Path file = problem.folder.path() / "sum";
    std::filesystem::remove(file);
    Executor executor({plan, problem.leaf_file, nullptr, supervisor, threads});
    executor.run({range, file, checkpoint});
    return {read_file(file), executor.stats().flops};
  }

  layout::Example example;
  Problem problem;
  Plan plan;
  unsigned threads = 1;
};

TEST(ReuseTest, SavesWorkAndChangesNoBitOfAnyRangesSum) {
  Supervisor unsupervised;
  double shared_flops = 0, plain_flops = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    SlicedStrip strip(seed);
    const SliceRange range{strip.problem.below(40), 100 + strip.problem.below(100)};
    const auto shared = strip.run(range, unsupervised);
    for (Operation& operation : strip.plan.program.operations) operation.period = 1;
    const auto plain = strip.run(range, unsupervised);
    EXPECT_TRUE(shared.first == plain.first);
    shared_flops += shared.second;
    plain_flops += plain.second;
  }
  EXPECT_LT(shared_flops, 0.7 * plain_flops);
}

TEST(ReuseTest, ResumesAnywhereInAPeriod) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    SlicedStrip strip(seed);
    for (Operation& operation : strip.plan.program.operations) operation.checkpoint_after = true;
    const SliceRange range{3, 20};
    EagerSupervisor eager;
    eager.asks = true;
    const std::string expected = strip.run(range, eager).first;
    Supervisor unsupervised;
    for (const auto& [position, file] : eager.captures) {
      FileCheckpoint checkpoint;
      checkpoint.at = position;
      checkpoint.captures = {file};
      ASSERT_TRUE(strip.run(range, unsupervised, &checkpoint).first == expected);
    }
  }
}

TEST(ReuseTest, SlicesSideBySideShareTheirCheckpointsWithAnyNumberOfThreads) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    SlicedStrip strip(seed);
    // Slices seem long, so that a batch has one period for each thread.
    for (Operation& operation : strip.plan.program.operations) operation.seconds = 1;
    strip.plan.program.slices_at_once = 4;
    const SliceRange range{3, 200};
    Supervisor unsupervised;
    const auto [expected, flops] = strip.run(range, unsupervised);

    strip.threads = 2 + seed % 2;
    EagerSupervisor eager;
    eager.asks = true;
    const auto side_by_side = strip.run(range, eager);
    EXPECT_TRUE(side_by_side.first == expected);
    EXPECT_EQ(side_by_side.second, flops);
    EXPECT_GT(eager.captures.size(), 1u);
    EXPECT_LT(eager.captures.size(), (range.end - range.begin) / 2 + 2);
    for (const auto& [position, file] : eager.captures | std::views::take(6)) {
      FileCheckpoint checkpoint;
      checkpoint.at = position;
      checkpoint.captures = {file};
      strip.threads = 1 + strip.problem.below(5);
      ASSERT_TRUE(strip.run(range, unsupervised, &checkpoint).first == expected);
    }
  }
}

TEST(ReuseTest, SlicesSideBySideGiveTheBitsOfOneAlone) {
  SlicedStrip strip(3);
  const Path alone = strip.problem.folder.path() / "alone";
  const Path together = strip.problem.folder.path() / "together";
  const ClusterProfile four_threads{.threads = 4, .embedded = true};
  strip.plan.program.slices_at_once = 4;
  run_embedded(strip.plan, {}, strip.problem.leaf_file, alone);
  run_embedded(strip.plan, four_threads, strip.problem.leaf_file, together);
  EXPECT_TRUE(read_file(alone) == read_file(together));
}

TEST(ReuseTest, APlanWhoseLeafChangesWithinItsPeriodIsRefused) {
  SlicedStrip strip(2);
  std::ranges::reverse(strip.plan.program.sliced);
  EXPECT_THROW(decode_plan(encode_plan(strip.plan)), Corrupt);
}

}  // namespace
}  // namespace harrow
