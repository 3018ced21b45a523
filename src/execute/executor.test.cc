#include "execute/executor.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "execute/sum_file.h"
#include "execute/testing/executor_test.h"
#include "plan/geometry.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

TEST_F(ExecutorTest, MatchesTheSumOverAllIndicesOnGangsOfAnySize) {
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    constexpr Rank kSizes[] = {1, 2, 3, 5, 7, kLargestGang};
    const Rank size = kSizes[seed % std::size(kSizes)];
    Problem problem(seed);
    const Plan plan = problem.plan(size);
    const std::vector<RangeTask> tasks = all_ranges(problem, plan);
    run_gang(problem, plan, size, tasks);
    expect_right(problem, plan, tasks);
  }
}

TEST_F(ExecutorTest, AMultiplyNeedsNoWindowWhateverItsGroupsAndItsBlockMap) {
  int multiplied = 0;
  for (std::uint64_t seed = 5000; multiplied < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    weights_.resize(2 + problem.below(6));
    for (auto& weight : weights_) weight = 1 + problem.below(4);
    Plan plan = problem.plan(weights_.size());
    if (!has_multiply(plan.program)) continue;
    ++multiplied;
    for (Operation& operation : plan.program.operations) {
      if (auto* multiply = std::get_if<Multiply>(&operation.action)) {
        multiply->window_elements = 0;
        multiply->blocks_per_group = 1 + problem.below(12);
      }
    }
    const std::vector<RangeTask> tasks = all_ranges(problem, plan);
    run_gang(problem, plan, weights_.size(), tasks);
    expect_right(problem, plan, tasks);
  }
}

TEST_F(ExecutorTest, PiecesMayBeSmallerThanAnExchangeNeeds) {
  for (std::uint64_t seed = 700; seed < 900 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Rank size = 1 + problem.below(7);
    const Plan plan = with_smaller_pieces(problem.plan(size), problem);
    const std::vector<RangeTask> tasks = all_ranges(problem, plan);
    run_gang(problem, plan, size, tasks);
    expect_right(problem, plan, tasks);
  }
}

TEST_F(ExecutorTest, ThreadsThatTakeWholeBlocksGiveTheBitsOfOneThread) {
  for (std::uint64_t seed = 7000, tried = 0; tried < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    Plan plan = problem.plan(8 + problem.below(5));
    plan.slices_per_range = plan.slices;
    if (!give_threads_whole_blocks(plan, 2 + problem.below(3))) continue;
    ++tried;
    const std::vector<RangeTask> tasks = all_ranges(problem, plan);
    const Rank size = 1 + problem.below(3);
    threads_ = 1;
    run_gang(problem, plan, size, tasks);
    const std::string alone = read_file(tasks[0].sum_file);
    std::filesystem::remove(tasks[0].sum_file);

    // Fewer threads than the plan's, as many, or enough for two slices; and all the while
    // checkpoints keep the pool's pieces pinned.
    threads_ = 2 + problem.below(5);
    take_checkpoints(problem, plan, size, tasks[0]);
    expect_right(problem, plan, tasks);
    EXPECT_TRUE(read_file(tasks[0].sum_file) == alone);
  }
}

TEST_F(ExecutorTest, AMemberThatIsDismissedAmidItsBlocksStopsAllItsThreads) {
  struct Dismissing : Supervisor {
    void check_alive() override {
      if (--calls_left <= 0) throw Unavailable("dismissed");
    }
    std::atomic<int> calls_left;
  };
  const layout::Example strip = layout::strip_example(6, 6, 2);
  Problem problem(strip.network);
  Plan plan = problem.plan(kLargestGang);
  plan.slices_per_range = plan.slices;
  ASSERT_TRUE(give_threads_whole_blocks(plan, 4));
  const RangeTask task = all_ranges(problem, plan).front();
  for (int calls = 1; calls < 100; calls += 3) {
    Dismissing supervisor;
    supervisor.calls_left = calls;
    std::filesystem::remove(task.sum_file);
    Executor executor({plan, problem.leaf_file, nullptr, supervisor, 4});
    EXPECT_THROW(executor.run(task), Unavailable);
  }
}

// Notes how each operation's share rises.
struct ShareWatcher : Supervisor {
  void part_way(const Position& position, double share, const ExecutionStats&) override {
    shares[position].push_back(share);
  }

  std::map<Position, std::vector<double>> shares;
};

TEST_F(ExecutorTest, ReportsProgressBlockByBlockInsideAnOperation) {
  std::size_t phases = 0, multiplies = 0;
  for (std::uint64_t seed = 6000; seed < 6100; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Plan plan = problem.plan(2);
    std::vector<ShareWatcher> watchers(2);
    run_gang(problem, plan, watchers, {all_ranges(problem, plan)[0]});
    for (const auto& [position, shares] : watchers[0].shares) {
      EXPECT_TRUE(std::ranges::is_sorted(shares));
      EXPECT_NEAR(shares.back(), 1, 1e-9);
      const auto& action = plan.program.operations[position.operation].action;
      (std::holds_alternative<Phase>(action) ? phases : multiplies) += shares.size() > 1;
    }
  }
  EXPECT_GT(phases, 0u);
  EXPECT_GT(multiplies, 0u);
}

TEST_F(ExecutorTest, NeverTakesOneRangesSumForAnothers) {
  Problem problem(3001);
  Plan plan = make_plan(problem.network, {}, {.min_slices = 4});
  plan.slices_per_range = 1;
  const std::vector<RangeTask> tasks = all_ranges(problem, plan);
  run_gang(problem, plan, 1, tasks);
  const auto first_twice = [&](std::uint64_t range) { return SumFile{tasks[range / 2].sum_file}; };
  EXPECT_THROW(assemble_result(plan, first_twice, problem.folder.path() / "result"), Corrupt);
}

}  // namespace
}  // namespace harrow
