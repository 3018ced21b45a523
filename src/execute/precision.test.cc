// One plan, run with other roundings and in other element types.
#include <gtest/gtest.h>

#include <algorithm>

#include "execute/accuracy/perturbation.h"
#include "execute/accuracy/proved.h"
#include "execute/embedded.h"
#include "execute/testing/executor_test.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

TEST_F(ExecutorTest, APerturbedRunDiffersFromTheAnswerOnlyInTheLastDigits) {
  Problem problem(3000);
  Plan plan = problem.plan(3);
  plan.checks = choose_checks(plan, problem.leaf_file, {.verify = true, .tolerance = 1});
  std::vector<RangeTask> tasks = all_ranges(problem, plan);
  run_gang(problem, plan, 3, tasks);
  std::vector<RangeTask> again = tasks;
  for (RangeTask& task : again) {
    task.run = 1;
    task.sum_file += "-again";
  }
  run_gang(problem, plan, 3, again);
  const RunSums sums = [&](std::uint32_t run) -> SumFiles {
    return [&, run](std::uint64_t range) {
      return SumFile{(run == 0 ? tasks : again)[range].sum_file};
    };
  };
  const Path folder = problem.folder.path();
  const auto accuracy =
      std::get<Accuracy>(conclude(plan, {}, sums, {}, folder / "result", folder / "check").verdict);
  EXPECT_GT(accuracy.error_estimate, 1e-14);
  EXPECT_LT(accuracy.error_estimate, 1e-11);
}

TEST_F(ExecutorTest, AProvedAnswerNeedsNoCheckUnlessItBreaksAPremiseOrTheBoundMissesIt) {
  Plan plan = Problem(3000).plan(1);
  plan.checks.audited = true;
  plan.norm_proof = NormProof{.log2_error = 60, .log2_allowed = 62};
  const auto answer = [](double largest, RunningErrors running) {
    ResultSummary summary;
    summary.largest = largest;
    summary.running = running;
    return summary;
  };
  const Accuracy proved = proved_accuracy(plan, answer(1, {.exp2 = 100})).value();
  EXPECT_EQ(proved.assurance, Assurance::kBounded);
  EXPECT_EQ(proved.error_estimate, 0x1p-40 / (1 - 0x1p-40));
  EXPECT_FALSE(proved_accuracy(plan, answer(1, {.exp2 = 100, .underflow = 1e-300})));
  EXPECT_FALSE(proved_accuracy(plan, answer(1, {.exp2 = 100, .unbalanced = true})));
  for (const double largest : {0.0, 1e-3, 0.02, 1e9})
    EXPECT_FALSE(proved_accuracy(plan, answer(largest, {.exp2 = 100})));
}

// Each spoilt run gets the sums of another, which has other factors on its leaves.
TEST_F(ExecutorTest, TwoAuditedRunsReplaceAnAnswerIfItOrItsCheckWasMiscalculated) {
  for (std::uint64_t seed = 3000; seed < 3030; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    Plan plan = problem.plan(3);
    plan.prediction.flops = 1e12;
    plan.checks = choose_checks(plan, std::nullopt, {.tolerance = 1e-8, .probe = seed % 2 == 0});
    std::vector<std::vector<RangeTask>> tasks;
    for (std::uint32_t run = 0; run < 7; ++run) {
      for (RangeTask& task : tasks.emplace_back(all_ranges(problem, plan))) {
        task.run = run;
        task.strict_audits = true;
        task.sum_file += "-" + std::to_string(run);
      }
      run_gang(problem, plan, 3, tasks.back());
    }
    const RunSums sums = [&](std::uint32_t run) -> SumFiles {
      if (run < 2 && run != seed % 3) run += 5;
      return [&, run](std::uint64_t range) { return SumFile{tasks[run][range].sum_file}; };
    };
    const Path result = problem.folder.path() / "result", scratch = problem.folder.path() / "check";
    EXPECT_EQ(std::get<NextRun>(conclude(plan, {}, sums, {}, result, scratch).verdict).run, 2);
    const auto [summary, verdict] = conclude(plan, {2, 3}, sums, {}, result, scratch);
    EXPECT_EQ(std::get<Accuracy>(verdict).inexactness, Inexactness::kNone);
    EXPECT_LT(problem.error_of(summary, result, 1), 1e-12);
    check_result_file(summary, result);
  }
}

// The seals must balance, whoever holds the blocks, and across a checkpoint.
TEST_F(ExecutorTest, ASoundAnswerOfAnyPlanPassesItsAuditsOnAnyGangs) {
  int audited = 0;
  for (std::uint64_t seed = 3000; seed < 3100; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    Plan plan = with_smaller_pieces(problem.plan(3), problem);
    threads_ = 1 + seed % 2;
    if (threads_ > 1) give_threads_whole_blocks(plan, threads_);
    plan.checks = choose_checks(plan, std::nullopt, {.tolerance = 1e-9, .probe = true});
    if (!plan.checks.audited) continue;
    ++audited;
    std::vector<std::vector<RangeTask>> tasks;
    for (std::uint32_t run = 0; run < 2; ++run) {
      for (RangeTask& task : tasks.emplace_back(all_ranges(problem, plan))) {
        task.run = run;
        task.strict_audits = true;
        task.sum_file += "-" + std::to_string(run);
      }
      std::vector<FileCheckpoint> saved = take_checkpoints(problem, plan, 3, tasks.back().front());
      if (!saved.empty()) tasks.back().front().resume_from = &saved[problem.below(saved.size())];
      run_gang(problem, plan, 3 + run, tasks.back());
    }
    const RunSums sums = [&](std::uint32_t run) -> SumFiles {
      return [&, run](std::uint64_t range) { return SumFile{tasks[run][range].sum_file}; };
    };
    const Path result = problem.folder.path() / "result", scratch = problem.folder.path() / "check";
    const auto [summary, verdict] = conclude(plan, {}, sums, {}, result, scratch);
    EXPECT_TRUE(std::holds_alternative<Accuracy>(verdict));
    EXPECT_FALSE(summary.running.unbalanced);
    EXPECT_LT(problem.error_of(summary, result, 1), 1e-12);
  }
  EXPECT_GT(audited, 90);
}

TEST_F(ExecutorTest, APlanThatBreaksARuleIsNotRunInProcess) {
  Problem problem(3000);
  Plan plan = problem.plan(1);
  plan.checks.assurance = Assurance::kBounded;  // Without the runs that enclose an underflow.
  EXPECT_THROW(run_embedded(plan, {}, problem.leaf_file, problem.folder.path() / "result"),
               Corrupt);
}

struct CostWatcher : EagerSupervisor {
  void reached(const Position&, const ExecutionStats& so_far) override { stats = so_far; }

  ExecutionStats stats;
};

TEST_F(ExecutorTest, RealNumbersHalveTheBytesSentAndCaptured) {
  const layout::Example strip = layout::strip_example(6, 6, 2);
  Plan plan = make_plan(strip.network, {.nodes = 2}, {.path = strip.path, .gang_size = 2});
  const auto costs_in = [&](ElementType element) {
    plan.network.element = plan.program.element = element;
    plan.program.workspace_elements = needed_workspace(plan.program);
    const Problem problem(plan.network);
    std::vector<CostWatcher> watchers(2);
    watchers[0].asks = true;
    for (Operation& operation : plan.program.operations) operation.checkpoint_after = true;
    const RangeTask task = all_ranges(problem, plan)[0];
    run_gang(problem, plan, watchers, {task});
    return watchers[1].stats;
  };
  const ExecutionStats of_16 = costs_in(ElementType::kComplex128);
  const ExecutionStats real = costs_in(ElementType::kFloat64);
  for (const auto bytes : {&ExecutionStats::bytes_sent, &ExecutionStats::checkpoint_bytes}) {
    // Each piece also has a magnitude, of the same size in either type.
    EXPECT_GT(real.*bytes, of_16.*bytes / 2);
    EXPECT_LT(real.*bytes, 0.7 * of_16.*bytes);
  }
  EXPECT_EQ(real.flops, of_16.flops / 4);
}

TEST(Embedded, APlanForRealLeavesGivesNoNumberForComplexOnes) {
  Problem problem(3003);
  ASSERT_FALSE(is_real(problem.network.element));
  problem.network.element = ElementType::kFloat64;
  const Plan plan = problem.plan(1);
  EXPECT_THROW(run_embedded(plan, {}, problem.leaf_file, problem.folder.path() / "result"), Bug);
}

}  // namespace
}  // namespace harrow
