#include <bit>

#include "execute/testing/environments.h"

namespace harrow {
namespace {

using SectorsTest = ExecutorTest;

// A lattice of 3 x 4 sites with bonds of 2. At each site, half of the bonds have the value 1.
Problem six_vertex_model() {
  constexpr IndexId kWidth = 3, kSites = 12;
  Network network{.inputs = std::vector<Indices>(kSites)};
  for (IndexId site = 0; site < kSites; ++site) {
    for (const IndexId other : {site + 1, site + kWidth}) {
      if (other >= kSites || (other == site + 1 && other % kWidth == 0)) continue;
      for (const IndexId end : {site, other}) network.inputs[end].push_back(network.sizes.size());
      network.labels.push_back(std::to_string(network.sizes.size()));
      network.sizes.push_back(2);
    }
  }
  Problem::Leaves leaves;
  for (IndexId site = 0; site < kSites; ++site) {
    const auto axes = static_cast<int>(network.inputs[site].size());
    for (unsigned entry = 0; entry < 1u << axes; ++entry) {
      leaves[site].push_back(std::popcount(entry) == axes / 2 ? Complex(1 + entry, site) : 0);
    }
  }
  return Problem(network, leaves);
}

Plan plan_in_sectors(const Problem& problem, unsigned threads = 1, PlanOptions options = {}) {
  options.gang_size = 3;
  options.symmetry = find_symmetry(problem.network, problem.leaf_file);
  options.insists_on_symmetry = true;
  return decode_plan(
      encode_plan(make_plan(problem.network, {.nodes = 3, .threads = threads}, options)));
}

TEST_F(SectorsTest, EveryCheckpointResumesOnAGangOfAnotherSize) {
  Problem problem = six_vertex_model();
  const std::vector<Indices>& axes = problem.network.inputs;
  for (const PlanOptions& options : {PlanOptions{}, PlanOptions{.min_slices = 4},
                                     PlanOptions{.min_slices = 2, .environments = axes}}) {
    Plan plan = plan_in_sectors(problem, threads_ = 2, options);
    ASSERT_EQ(plan.program.charges.group.name(), "U(1)");
    ASSERT_GT(plan.prediction.exchanges, 0);
    plan.slices_per_range = plan.slices;
    for (Operation& operation : plan.program.operations)
      operation.checkpoint_after = operation.steps > 0;
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    const auto expect_all_right = [&] {
      expect_right(problem, plan, tasks);
      if (!options.environments.empty()) expect_right_environments(problem, plan, tasks.front());
    };
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, 3, tasks.front());
    expect_all_right();
    ASSERT_GT(checkpoints.size(), 3);
    for (FileCheckpoint& checkpoint : checkpoints) {
      tasks.front().resume_from = &checkpoint;
      run_gang(problem, plan, 1 + problem.below(5), tasks);
      expect_all_right();
    }
  }
}

TEST_F(SectorsTest, APlanWhoseChargesOrCutsDisagreeIsRejected) {
  const Plan plan = plan_in_sectors(six_vertex_model());
  const auto expect_corrupt = [&](auto spoil) {
    Plan spoiled = plan;
    spoil(spoiled.program);
    EXPECT_THROW(decode_plan(encode_plan(spoiled)), Corrupt);
  };
  expect_corrupt([](Program& program) {
    for (Basis& basis : program.charges.bases) basis.back() = 1;
  });
  expect_corrupt(
      [](Program& program) { ++program.sector_phases.rbegin()->second.shape.input.total; });
  expect_corrupt(
      [](Program& program) { ++program.sector_phases.begin()->second.shape.output_cut.parts; });
}

}  // namespace
}  // namespace harrow
