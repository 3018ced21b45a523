#include <gtest/gtest.h>

#include "execute/testing/environments.h"
#include "execute/testing/executor_test.h"

namespace harrow {
namespace {

class Dealing : public ExecutorTest {
 protected:
  Rank draw_block_map(Problem& problem) {
    weights_.resize(2 + problem.below(kLargestGang - 1));
    for (std::uint64_t& weight : weights_) weight = 1 + problem.below(4);
    return weights_.size();
  }

  static Plan with_many_marks(Plan plan) {
    plan.slices_per_range = plan.slices;
    for (Operation& operation : plan.program.operations) operation.checkpoint_after = true;
    return plan;
  }
};

// Only a multiply adds in an order that depends on the block map.
TEST_F(Dealing, ChangesNoBitAndLeavesCheckpointsThatAnyGangCanRead) {
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Rank size = draw_block_map(problem);
    const Plan plan = with_many_marks(problem.plan(size));
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    is_restless_ = false;
    run_gang(problem, plan, size, tasks);
    const std::string undealt = read_file(tasks[0].sum_file);

    is_restless_ = true;
    std::filesystem::remove(tasks[0].sum_file);
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, size, tasks[0]);
    expect_right(problem, plan, tasks);
    EXPECT_TRUE(has_multiply(plan.program) || read_file(tasks[0].sum_file) == undealt);
    if (checkpoints.empty()) continue;

    std::filesystem::remove(tasks[0].sum_file);
    tasks[0].resume_from = &checkpoints[problem.below(checkpoints.size())];
    run_gang(problem, plan, draw_block_map(problem), tasks);
    expect_right(problem, plan, tasks);
  }
  EXPECT_GT(deals_, 100);
}

TEST_F(Dealing, MovesTheSnapshotsAndAdjointsOfABackwardSweep) {
  is_restless_ = true;
  for (std::uint64_t seed = 100; seed < 130 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    problem.network.output.clear();
    problem.environments = true;
    const Rank size = draw_block_map(problem);
    const Plan plan = with_many_marks(problem.plan(size));
    const RangeTask task = all_ranges(problem, plan)[0];
    run_gang(problem, plan, size, {task});
    expect_right_environments(problem, plan, task);
  }
  EXPECT_GT(deals_, 100);
}

}  // namespace
}  // namespace harrow
