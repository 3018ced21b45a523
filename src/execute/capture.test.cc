// Taking checkpoints, and resuming from them.
#include "execute/capture.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "execute/accuracy/accuracy.h"
#include "execute/testing/executor_test.h"
#include "execute/tunables.h"
#include "plan/liveness.h"
#include "plan/testing/examples.h"
#include "plan/testing/networks.h"

namespace harrow {
namespace {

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

struct CountedCheckpoint : FileCheckpoint {
  Reader open(Bytes read_ahead) override {
    return [this, read = FileCheckpoint::open(read_ahead)](Rank rank, Bytes offset,
                                                           std::span<std::byte> into) {
      ++reads;
      bytes += into.size();
      read(rank, offset, into);
    };
  }

  std::atomic<Bytes> reads = 0, bytes = 0;
};

// Each read is a round trip to other hosts.
TEST_F(ExecutorTest, ASmallMemberRestoresInFewLargeReads) {
  const Problem problem(order::testing::peps_norm(order::testing::Lattice::kSquare, 10, 10));
  const SsaPath by_rows = order::testing::path_in_given_order(problem.network);
  const Plan plan = make_plan(problem.network, {.nodes = 2, .memory = 96 * MiB},
                              {.path = by_rows, .gang_size = 2});
  std::vector<RangeTask> tasks = all_ranges(problem, plan);
  const FileCheckpoint largest = std::ranges::max(
      take_checkpoints(problem, plan, 2, tasks[0]), {},
      [](const FileCheckpoint& one) { return std::filesystem::file_size(one.captures[1]); });
  CountedCheckpoint counted;
  static_cast<FileCheckpoint&>(counted) = largest;
  const std::string sum = read_file(tasks[0].sum_file);
  std::filesystem::remove(tasks[0].sum_file);
  tasks[0].resume_from = &counted;
  run_gang(problem, plan, 2, tasks);
  EXPECT_EQ(read_file(tasks[0].sum_file), sum);
  EXPECT_GT(counted.bytes / counted.reads, 2 * kCaptureBufferBytes) << counted.bytes;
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
        plan, [&](std::uint64_t) { return SumFile{tasks[0].sum_file}; }, file);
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
      EXPECT_THROW(run_gang(problem, plan, 1, {task}), CheckpointDamaged);
    }
  }
}

// After a recovery of the ledger, two checkpoints of a job may have one id, and so swap shards.
TEST_F(ExecutorTest, NeverResumesFromTheCaptureOfAnotherPosition) {
  int tried = 0;
  for (std::uint64_t seed = 2000; seed < 2300; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Plan plan = problem.plan(1);
    RangeTask task = all_ranges(problem, plan)[0];
    const std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, 1, task);
    for (FileCheckpoint mixed : checkpoints) {
      const Bytes size = std::filesystem::file_size(mixed.captures[0]);
      const auto other = std::ranges::find_if(checkpoints, [&](const FileCheckpoint& one) {
        return one.at != mixed.at && std::filesystem::file_size(one.captures[0]) >= size;
      });
      if (size == 0 || other == checkpoints.end()) continue;
      ++tried;
      mixed.captures = other->captures;
      task.resume_from = &mixed;
      EXPECT_THROW(run_gang(problem, plan, 1, {task}), CheckpointDamaged);
    }
  }
  EXPECT_GT(tried, 5);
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

TEST_F(ExecutorTest, ACaptureOutlivesItsRunAndARunOfTheCheck) {
  const layout::Example strip = layout::strip_example(6, 6, 2);
  Plan plan = make_plan(strip.network, {.nodes = 2}, {.path = strip.path, .gang_size = 2});
  plan.checks.runs = {Rounding::kPlain, Rounding::kPerturbed};
  std::vector<Operation>& operations = plan.program.operations;
  for (Operation& operation : operations) operation.checkpoint_after = false;
  operations[operations.size() / 2].checkpoint_after = true;
  const Problem problem(plan.network);
  RangeTask plain = all_ranges(problem, plan)[0], check = plain;
  check.run = 1;
  std::vector<LateReader> members(2);
  run_gang(problem, plan, members, {plain, check, plain});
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

// Asks for a checkpoint wherever the gang looks, and has it look after every operation.
struct ImpatientSupervisor : EagerSupervisor {
  Seconds patience_for_a_place() override { return Seconds{0}; }
  Wish overdue_checkpoint_wish(const Position&) override { return Wish::kDue; }
};

TEST_F(ExecutorTest, ResumesFromAnOverdueCheckpointOfAnyProgram) {
  for (std::uint64_t seed = 1100; seed < 1130 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    problem.environments = seed % 3 == 0;
    if (problem.environments) problem.network.output.clear();
    std::vector<ImpatientSupervisor> members(1 + problem.below(4));
    Plan plan = problem.plan(members.size());
    plan.slices_per_range = plan.slices;
    for (Operation& operation : plan.program.operations) {
      operation.checkpoint_after = false;
      operation.seconds = kFirstLookAfter.count();
    }
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    run_gang(problem, plan, members, tasks);
    expect_right(problem, plan, tasks);

    const std::map<Position, Path>& taken = members[0].captures;
    ASSERT_GE(taken.size(), (plan.program.operations.size() - 1) / 2);
    if (taken.empty()) continue;
    FileCheckpoint checkpoint;
    checkpoint.at = std::next(taken.begin(), problem.below(taken.size()))->first;
    for (auto& member : members) checkpoint.captures.push_back(member.captures.at(checkpoint.at));
    std::filesystem::remove(tasks[0].sum_file);
    tasks[0].resume_from = &checkpoint;
    run_gang(problem, plan, 1 + problem.below(7), tasks);
    expect_right(problem, plan, tasks);
  }
}

}  // namespace
}  // namespace harrow
