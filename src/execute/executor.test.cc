#include "execute/executor.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "execute/accuracy/perturbation.h"
#include "execute/embedded.h"
#include "execute/sum_file.h"
#include "execute/testing/executor_test.h"
#include "execute/tunables.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"
#include "plan/testing/examples.h"
#include "plan/testing/networks.h"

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

// The planner cuts pieces only where they are far larger than any here.
Plan with_smaller_pieces(Plan plan, Problem& problem) {
  Program& program = plan.program;
  if (has_multiply(program)) return plan;
  for (const Operation& operation : program.operations) {
    Value& result = program.values[result_of(operation)];
    if (!std::holds_alternative<Phase>(operation.action) || !result.blocked()) continue;
    result.piece_modes += problem.below(result.modes.size() - result.piece_modes + 1);
  }
  program.workspace_elements = needed_workspace(program);
  return decode_plan(encode_plan(plan));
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

// Each member's pool is only as large as its own share needs.
TEST_F(ExecutorTest, AnyBlockMapGivesTheSameSumAndRestoresFromAnyOther) {
  for (std::uint64_t seed = 2000; seed < 2200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const auto draw_block_map = [&]() -> Rank {
      weights_.resize(2 + problem.below(6));
      for (std::uint64_t& weight : weights_) weight = 1 + problem.below(1 << problem.below(8));
      return weights_.size();
    };
    const Rank size = draw_block_map();
    Plan plan = problem.plan(size);
    plan.slices_per_range = plan.slices;
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, size, tasks[0]);
    expect_right(problem, plan, tasks);
    if (checkpoints.empty()) continue;
    std::filesystem::remove(tasks[0].sum_file);
    tasks[0].resume_from = &checkpoints[problem.below(checkpoints.size())];
    run_gang(problem, plan, draw_block_map(), tasks);
    expect_right(problem, plan, tasks);
  }
}

TEST_F(ExecutorTest, ResumesFromAnyCheckpointOnAGangOfAnotherSize) {
  std::size_t resumed = 0;
  for (std::uint64_t seed = 1000; seed < 1100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Rank size = 1 + problem.below(5);
    Plan plan = problem.plan(size);
    plan.slices_per_range = plan.slices;
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, size, tasks[0]);
    std::ranges::shuffle(checkpoints, problem.random);
    for (FileCheckpoint& checkpoint :
         std::span(checkpoints).first(std::min(3ul, checkpoints.size()))) {
      std::filesystem::remove(tasks[0].sum_file);
      tasks[0].resume_from = &checkpoint;
      run_gang(problem, plan, 1 + problem.below(7), tasks);
      expect_right(problem, plan, tasks);
      ++resumed;
    }
  }
  EXPECT_GT(resumed, 100u);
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

// Notes the operations that were begun, and not yet complete, while bytes were sent.
struct SendWatcher : Supervisor {
  void reached(const Position& position, const ExecutionStats&) override {
    begun = position;
    sent.reset();
  }

  void part_way(const Position&, double, const ExecutionStats& so_far) override {
    if (sent && *sent < so_far.bytes_sent) sending.insert(begun.operation);
    sent = so_far.bytes_sent;
  }

  std::optional<Bytes> sent;
  Position begun;
  std::set<std::size_t> sending;
};

TEST_F(ExecutorTest, SendsDuringBothSidesOfAValleyUnlessACheckpointIsTakenThere) {
  const Problem problem(order::testing::peps_norm(order::testing::Lattice::kSquare, 8, 12));
  ClusterProfile profile{.nodes = 3, .memory = 256 * MiB};
  profile.rates.disk_bytes_per_node = 1e5;     // Restores are slow, so valleys are worth having,
  profile.rates.network_bytes_per_node = 1e4;  // and there is time for many.
  const SsaPath by_rows = order::testing::path_in_given_order(problem.network);
  const Plan plan = make_plan(problem.network, profile, {.path = by_rows, .gang_size = 3});
  std::set<std::size_t> valleys;
  for (std::size_t number = 0; number < plan.program.operations.size(); ++number) {
    if (runs_with_next(plan.program, number, Lifetimes(plan.program))) valleys.insert(number);
  }
  ASSERT_GE(valleys.size(), 3u);

  std::vector<RangeTask> tasks = all_ranges(problem, plan);
  const auto answer = [&] {
    const Path file = problem.folder.path() / "result";
    const ResultSummary summary = assemble_result(
        plan, [&](std::uint64_t) { return tasks[0].sum_file; }, file);
    std::filesystem::remove(tasks[0].sum_file);
    return std::pair(summary.exp2, read_file(file));
  };
  run_gang(problem, plan, 1, tasks);
  const auto alone = answer();
  std::vector<SendWatcher> watchers(3);
  run_gang(problem, plan, watchers, tasks);
  EXPECT_EQ(answer(), alone);
  EXPECT_TRUE(std::ranges::includes(watchers[0].sending, valleys));

  std::size_t resumed = 0;
  for (FileCheckpoint& checkpoint : take_checkpoints(problem, plan, 3, tasks[0])) {
    if (!valleys.contains(checkpoint.at.operation - 1)) continue;
    tasks[0].resume_from = &checkpoint;
    run_gang(problem, plan, 4, tasks);
    EXPECT_EQ(answer(), alone);
    ++resumed;
  }
  EXPECT_GT(resumed, 0u);
}

TEST_F(ExecutorTest, NeverResumesFromADamagedCapture) {
  for (std::uint64_t seed = 2000; seed < 2030; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Plan plan = problem.plan(3);
    RangeTask task = all_ranges(problem, plan)[0];
    for (FileCheckpoint& checkpoint : take_checkpoints(problem, plan, 3, task)) {
      std::string bytes = read_file(checkpoint.captures[0]);
      if (bytes.empty()) continue;
      bytes[problem.below(bytes.size())] ^= 0x10;
      File::create(checkpoint.captures[0]).write(0, bytes_of(bytes));
      task.resume_from = &checkpoint;
      EXPECT_THROW(run_gang(problem, plan, 1, {task}), Corrupt);
    }
  }
}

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
    return [&, run](std::uint64_t range) { return (run == 0 ? tasks : again)[range].sum_file; };
  };
  const Path folder = problem.folder.path();
  const auto accuracy =
      std::get<Accuracy>(conclude(plan, {}, sums, {}, folder / "result", folder / "check").verdict);
  EXPECT_GT(accuracy.error_estimate, 1e-14);
  EXPECT_LT(accuracy.error_estimate, 1e-11);
}

TEST_F(ExecutorTest, ASecondRunCheckpointsTheWorkThatSlicesShareAndResumesOnlyFromItsOwn) {
  int resumed = 0;
  for (std::uint64_t seed = 3100; seed < 3200; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    Plan plan = problem.plan(2);
    plan.checks = choose_checks(plan, std::nullopt, {});
    RangeTask task = all_ranges(problem, plan)[0];
    const std::size_t in_first_run = take_checkpoints(problem, plan, 2, task).size();
    task.run = 1;
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, 2, task);
    ASSERT_EQ(checkpoints.size(), in_first_run);
    if (checkpoints.empty() || !checkpoints[0].at.invariant()) continue;
    ++resumed;
    const std::string sum = read_file(task.sum_file);
    task.resume_from = &checkpoints[0];
    run_gang(problem, plan, 2, {task});
    EXPECT_EQ(read_file(task.sum_file), sum);
    task.run = 0;
    EXPECT_THROW(run_gang(problem, plan, 2, {task}), Corrupt);
  }
  EXPECT_GT(resumed, 5);
}

// The sums of the second run, which is the same network with a factor on each leaf.
double error_of_second_run(const Problem& problem, const Plan& plan,
                           const std::vector<RangeTask>& tasks) {
  const Path file = problem.folder.path() / "result";
  const ResultSummary summary = assemble_result(
      plan, [&](std::uint64_t range) { return tasks[range].sum_file; }, file);
  double factor = 1;
  for (std::size_t leaf = 0; leaf < problem.leaves.size(); ++leaf) factor *= leaf_factor(1, leaf);
  return problem.error_of(summary, file, factor);
}

TEST_F(ExecutorTest, AnyPlanRunsInSinglePrecisionBetweenTwoRunsInDoubles) {
  std::vector<double> errors;
  for (std::uint64_t seed = 7000; seed < 7300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Rank size = 1 + problem.below(7);
    Plan plan = with_smaller_pieces(problem.plan(size), problem);
    plan.checks.runs = {Rounding::kPlain, Rounding::kSingle};
    const std::vector<RangeTask> doubles = all_ranges(problem, plan);
    std::vector<RangeTask> singles = doubles, in_turn;
    for (std::size_t range = 0; range < singles.size(); ++range) {
      singles[range].run = 1;
      singles[range].sum_file += "-single";
      in_turn.insert(in_turn.end(), {doubles[range], singles[range], doubles[range]});
    }
    run_gang(problem, plan, size, in_turn);
    expect_right(problem, plan, doubles);
    errors.push_back(error_of_second_run(problem, plan, singles));
  }
  std::ranges::sort(errors);
  // A few of these random sums cancel to a ten-thousandth of their terms.
  EXPECT_LT(errors.back(), 1e-2);
  EXPECT_LT(errors[errors.size() * 95 / 100], 1e-5);
  EXPECT_GT(errors[errors.size() / 2], 1e-8);  // Which doubles would not reach.
}

TEST_F(ExecutorTest, ARunInSinglePrecisionResumesOnAGangOfAnotherSize) {
  int resumed = 0;
  for (std::uint64_t seed = 7300; seed < 7400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    Plan plan = problem.plan(3);
    plan.slices_per_range = plan.slices;
    plan.checks.runs = {Rounding::kPlain, Rounding::kSingle};
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    tasks[0].run = 1;
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, 3, tasks[0]);
    if (checkpoints.empty()) continue;
    ++resumed;
    std::filesystem::remove(tasks[0].sum_file);
    tasks[0].resume_from = &checkpoints[problem.below(checkpoints.size())];
    run_gang(problem, plan, 1 + problem.below(7), tasks);
    EXPECT_LT(error_of_second_run(problem, plan, tasks), 1e-3);
  }
  EXPECT_GT(resumed, 30);
}

// Takes one checkpoint, and reads it only when the second task after it has begun.
struct LateReader : EagerSupervisor {
  Wish checkpoint_wish(const Position&) override {
    return captures.empty() ? Wish::kDue : Wish::kBusy;
  }
  void reached(const Position& position, const ExecutionStats&) override {
    if (position.operation == 1 && ++tasks_begun == 3) read_image();
  }

  int tasks_begun = 0;
};

TEST_F(ExecutorTest, ACaptureOutlivesItsRunAndARunInAnotherPrecision) {
  const layout::Example strip = layout::strip_example(6, 6, 2);
  Plan plan = make_plan(strip.network, {.nodes = 2}, {.path = strip.path, .gang_size = 2});
  plan.checks.runs = {Rounding::kPlain, Rounding::kSingle};
  std::vector<Operation>& operations = plan.program.operations;
  for (Operation& operation : operations) operation.checkpoint_after = false;
  operations[operations.size() / 2].checkpoint_after = true;
  const Problem problem(plan.network);
  RangeTask plain = all_ranges(problem, plan)[0], single = plain;
  single.run = 1;
  std::vector<LateReader> members(2);
  run_gang(problem, plan, members, {plain, single, plain});
  const std::string expected = read_file(plain.sum_file);

  FileCheckpoint checkpoint;
  checkpoint.at = members[0].captures.begin()->first;
  checkpoint.captures = {members[0].latest, members[1].latest};
  ASSERT_GT(File::open(members[1].latest).size(), 0u);
  plain.resume_from = &checkpoint;
  std::filesystem::remove(plain.sum_file);
  run_gang(problem, plan, 2, {plain});
  EXPECT_TRUE(read_file(plain.sum_file) == expected);
}

// Rank 0 takes a millisecond for each operation, and would wait two for a marked place.
struct SlowSupervisor : EagerSupervisor {
  void reached(const Position&, const ExecutionStats&) override {
    read_image();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  Seconds patience_for_a_place() override { return patience; }
  Wish overdue_checkpoint_wish(const Position& at) override { return checkpoint_wish(at); }

  Seconds patience{0.002};
};

TEST_F(ExecutorTest, AGangThatIsSlowForItsMarksLooksForCheckpointsBetweenThem) {
  const layout::Example strip = layout::strip_example(6, 6, 2);
  Plan plan = make_plan(strip.network, {.nodes = 3}, {.path = strip.path, .gang_size = 3});
  for (Operation& operation : plan.program.operations) {
    operation.checkpoint_after = false;
    operation.seconds = kFirstLookAfter.count();
  }
  const Problem problem(plan.network);
  RangeTask task = all_ranges(problem, plan)[0];
  std::vector<SlowSupervisor> slow(3), patient(3);
  slow[0].asks = true;
  patient[0].asks = true;
  patient[0].patience = Seconds{1e6};
  run_gang(problem, plan, patient, {task});
  EXPECT_LE(patient[2].captures.size(), 2u);
  run_gang(problem, plan, slow, {task});
  ASSERT_GE(slow[2].captures.size(), plan.program.operations.size() / 2);
  const std::string expected = read_file(task.sum_file);

  FileCheckpoint checkpoint;
  checkpoint.at = std::next(slow[0].captures.begin(), slow[0].captures.size() / 2)->first;
  for (SlowSupervisor& member : slow) checkpoint.captures.push_back(member.captures[checkpoint.at]);
  task.resume_from = &checkpoint;
  std::filesystem::remove(task.sum_file);
  run_gang(problem, plan, 2, {task});
  EXPECT_TRUE(read_file(task.sum_file) == expected);
}

struct CostWatcher : EagerSupervisor {
  void reached(const Position&, const ExecutionStats& so_far) override { stats = so_far; }

  ExecutionStats stats;
};

TEST_F(ExecutorTest, RealNumbersAndSinglePrecisionEachHalveTheBytesSentAndCaptured) {
  const layout::Example strip = layout::strip_example(6, 6, 2);
  Plan plan = make_plan(strip.network, {.nodes = 2}, {.path = strip.path, .gang_size = 2});
  plan.checks.runs = {Rounding::kPlain, Rounding::kSingle};
  const auto costs_in = [&](ElementType element) {
    plan.network.element = plan.program.element = in_double(element);
    plan.program.workspace_elements = needed_workspace(plan.program);
    const Problem problem(plan.network);
    std::vector<CostWatcher> watchers(2);
    watchers[0].asks = true;
    for (Operation& operation : plan.program.operations) operation.checkpoint_after = true;
    RangeTask task = all_ranges(problem, plan)[0];
    task.run = is_single(element) ? 1 : 0;
    run_gang(problem, plan, watchers, {task});
    return watchers[1].stats;
  };
  const ExecutionStats of_16 = costs_in(ElementType::kComplex128);
  const ExecutionStats real = costs_in(ElementType::kFloat64);
  const ExecutionStats single = costs_in(ElementType::kComplex64);
  const ExecutionStats of_4 = costs_in(ElementType::kFloat32);
  for (const auto bytes : {&ExecutionStats::bytes_sent, &ExecutionStats::checkpoint_bytes}) {
    EXPECT_EQ(real.*bytes, single.*bytes);
    // Each piece also has a magnitude, of the same size in every type, which differences remove.
    EXPECT_GT(real.*bytes, of_4.*bytes);
    EXPECT_EQ(of_16.*bytes - real.*bytes, 2 * (real.*bytes - of_4.*bytes));
  }
  EXPECT_EQ(single.flops, of_16.flops);
  EXPECT_EQ(real.flops, of_16.flops / 4);
}

TEST(Embedded, APlanForRealLeavesGivesNoNumberForComplexOnes) {
  Problem problem(3003);
  ASSERT_FALSE(is_real(problem.network.element));
  problem.network.element = ElementType::kFloat64;
  const Plan plan = problem.plan(1);
  EXPECT_THROW(run_embedded(plan, {}, problem.leaf_file, problem.folder.path() / "result"), Bug);
}

TEST_F(ExecutorTest, NeverTakesOneRangesSumForAnothers) {
  Problem problem(3001);
  Plan plan = make_plan(problem.network, {}, {.min_slices = 4});
  plan.slices_per_range = 1;
  const std::vector<RangeTask> tasks = all_ranges(problem, plan);
  run_gang(problem, plan, 1, tasks);
  const auto first_twice = [&](std::uint64_t range) { return tasks[range / 2].sum_file; };
  EXPECT_THROW(assemble_result(plan, first_twice, problem.folder.path() / "result"), Corrupt);
}

}  // namespace
}  // namespace harrow
