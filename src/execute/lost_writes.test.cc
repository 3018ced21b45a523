// A disk that loses a write gives what lay there before, which may be a record with a sound
// checksum: an earlier version of the same one, or one of a job whose file has been removed.
#include <gtest/gtest.h>

#include "execute/capture.h"
#include "execute/sum_file.h"
#include "execute/testing/executor_test.h"

namespace harrow {
namespace {

void overwrite(const Path& file, std::string_view bytes) {
  File::reopen(file).write(0, bytes_of(bytes));
}

// Puts a file back to what it held one slice earlier, once.
struct ForgetfulDisk : EagerSupervisor {
  void reached(const Position& position, const ExecutionStats& stats) override {
    EagerSupervisor::reached(position, stats);
    if (position.slice == 2 && earlier.empty()) earlier = read_file(file);
    if (position.slice == 3 && !std::exchange(has_lost, true)) overwrite(file, earlier);
  }

  Path file;
  std::string earlier;
  bool has_lost = false;
};

class LostWrites : public ExecutorTest {
 protected:
  LostWrites() { plan_.slices_per_range = plan_.slices; }

  static Network product() {
    Network network;
    network.sizes = {64, 64, 8};
    network.labels = {"i", "j", "s"};
    network.inputs = {{0, 2}, {2, 1}};
    network.output = {0, 1};
    return network;
  }

  SumFile run(Supervisor& supervisor) {
    return {task_.sum_file, Executor({plan_, problem_.leaf_file, nullptr, supervisor}).run(task_)};
  }

  ResultSummary assemble(const SumFile& sum) {
    return assemble_result(
        plan_, [&](std::uint64_t) { return sum; }, result_);
  }

  Problem problem_{product()};
  Plan plan_ = make_plan(problem_.network, {}, {.sliced = {2}});
  RangeTask task_{{0, 8}, problem_.folder.path() / "sum"};
  const Path result_ = problem_.folder.path() / "result";
  Supervisor plain_;
  ForgetfulDisk disk_;
};

TEST_F(LostWrites, ASumThatLacksASliceIsNeitherKeptNorAdded) {
  SumFile sum = run(plain_);
  check_sum_file(plan_, task_.slices, sum);
  EXPECT_LT(problem_.error_of(assemble(sum), result_), 1e-10);

  disk_.file = task_.sum_file;
  sum = run(disk_);
  ASSERT_GT(problem_.error_of(assemble({sum.path}), result_), 1e-3);
  EXPECT_THROW(check_sum_file(plan_, task_.slices, sum), Corrupt);
  EXPECT_THROW(assemble(sum), Corrupt);
}

TEST_F(LostWrites, ASumThatLacksASliceGoesIntoNoCheckpoint) {
  disk_.file = task_.sum_file;
  disk_.asks = true;
  EXPECT_THROW(run(disk_), Corrupt);
  ASSERT_FALSE(disk_.captures.empty());
  EXPECT_LE(disk_.captures.rbegin()->first.slice, 3);
}

TEST_F(LostWrites, OneRunsSumIsNotTakenForAnothers) {
  plan_.checks.runs = {Rounding::kPlain, Rounding::kPerturbed};
  const std::string first = read_file(run(plain_).path);
  task_.run = 1;
  const SumFile second = run(plain_);
  overwrite(second.path, first);
  EXPECT_THROW(assemble(second), Corrupt);
}

TEST_F(LostWrites, ATotalThatLacksARangeGivesNoResult) {
  plan_.slices_per_range = 1;
  std::string earlier;
  const auto sums = [&](std::uint64_t range) {
    task_.slices = plan_.range(range);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(result_.parent_path())) {
      if (entry.path().filename() != "total") continue;
      if (range == 2) earlier = read_file(entry.path());
      if (range == 3) overwrite(entry.path(), earlier);
    }
    return run(plain_);
  };
  EXPECT_THROW(assemble_result(plan_, sums, result_), Corrupt);
}

TEST_F(LostWrites, NoPageOfAnotherJobsTensorsIsUsed) {
  const Problem other(product(), {{0, std::vector<Complex>(512, 1.0)}});
  overwrite(problem_.leaf_file, read_file(other.leaf_file).substr(0, 512 * sizeof(Complex) + 8));
  EXPECT_THROW(run(plain_), Corrupt);
}

TEST_F(LostWrites, NorAreAllOfThemOrThatJobsCheckpoint) {
  plan_.leaf_identity = LeafReader(problem_.leaf_file).identity();
  std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem_, plan_, 1, task_);
  const Problem other(product(), {{0, std::vector<Complex>(512, 1.0)}});
  write_file_durably(problem_.leaf_file, read_file(other.leaf_file));  // It may be a byte shorter.
  EXPECT_THROW(run(plain_), Corrupt);

  plan_.leaf_identity = LeafReader(other.leaf_file).identity();
  task_.resume_from = &checkpoints.back();
  EXPECT_THROW(run(plain_), CheckpointDamaged);
}

}  // namespace
}  // namespace harrow
