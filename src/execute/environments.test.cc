#include "execute/environments.h"

#include <numeric>

#include "execute/testing/environments.h"
#include "network/outer_products.h"
#include "plan/backward/differentiate.h"
#include "plan/backward/remaking.h"
#include "plan/geometry.h"
#include "plan/layout/placement.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

TEST_F(ExecutorTest, GivesEnvironmentsOnAnyBlockMapAndResumesThemFromAnyOperationOnAnother) {
  int multiplied = 0;
  for (std::uint64_t seed = 8000; seed < 8150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    problem.network.output.clear();
    problem.environments = true;
    const auto draw_block_map = [&]() -> Rank {
      weights_.resize(1 + problem.below(6));
      for (std::uint64_t& weight : weights_) weight = 1 + problem.below(4);
      return weights_.size();
    };
    const Rank size = draw_block_map();
    Plan plan = seed % 2 ? problem.plan(size) : plan_without_memory(problem, size);
    multiplied += has_multiply(plan.program);
    plan.slices_per_range = plan.slices;
    for (Operation& operation : plan.program.operations) {
      operation.checkpoint_after = problem.below(8) == 0;
    }
    RangeTask task = all_ranges(problem, plan)[0];
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, size, task);
    expect_right_environments(problem, plan, task);
    if (checkpoints.empty()) continue;
    std::filesystem::remove(task.sum_file);
    task.resume_from = &checkpoints[problem.below(checkpoints.size())];
    run_gang(problem, plan, draw_block_map(), {task});
    expect_right_environments(problem, plan, task);
  }
  EXPECT_GT(multiplied, 5);
}

TEST_F(ExecutorTest, TheLanesOfABackwardSweepGiveTheSameBitsOnAnyNumberOfThreads) {
  for (std::uint64_t seed = 9000, tried = 0; tried < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    problem.network.output.clear();
    problem.environments = true;
    Plan plan = problem.plan(8 + problem.below(5));
    plan.slices_per_range = plan.slices;
    if (!give_threads_whole_blocks(plan, 2 + problem.below(3))) continue;
    ++tried;
    const RangeTask task = all_ranges(problem, plan)[0];
    const Rank size = 1 + problem.below(3);
    threads_ = 1;
    run_gang(problem, plan, size, {task});
    const std::string alone = read_file(task.sum_file);
    std::filesystem::remove(task.sum_file);

    threads_ = 2 + problem.below(5);
    take_checkpoints(problem, plan, size, task);
    expect_right_environments(problem, plan, task);
    EXPECT_TRUE(read_file(task.sum_file) == alone);
  }
}

// Tensors 0 and 1 are large, and share an index. Between them lie the sites 2 and 3, some of whose
// indices are hyper-indices. Tensor 4 is a matrix between those sites, and an outer product.
Problem problem_with_outer_product(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Network network{.inputs = {{0}, {0}, {1, 2}, {1, 3}, {2, 3}}, .sizes = {128, 2, 2, 2 + seed % 2}};
  for (IndexId index = 4; index < 8; ++index) {
    network.sizes.push_back(3);
    const auto holders = [&] { return random() % 10 == 0 ? 0b11u : index < 6 ? 0b01u : 0b10u; };
    const unsigned large = holders(), sites = holders();
    for (std::size_t tensor = 0; tensor < 4; ++tensor) {
      if ((large | sites << 2) >> tensor & 1) network.inputs[tensor].push_back(index);
    }
  }
  if (seed % 3 == 0) network.element = ElementType::kFloat64;
  return Problem(network, {{4, seed % 2 ? std::vector<Complex>{.125, .125, 0, .375, .375, 0}
                                        : std::vector<Complex>{.1875, .0625, .5625, .1875}}});
}

TEST_F(ExecutorTest, TheFourSitesOfAPlaquetteAreAbsorbedApart) {
  // Between two large tensors lies a ring of sites, each with an axis of the last tensor.
  Network network{.inputs = {{0, 1, 2, 3, 4},
                             {0, 5, 6, 7, 8},
                             {1, 2, 9, 10, 13},
                             {3, 9, 5, 11, 14},
                             {4, 10, 6, 12, 15},
                             {11, 12, 7, 8, 16},
                             {13, 14, 15, 16}},
                  .sizes = {32, 3, 2, 2, 2, 3, 2, 2, 2, 3, 2, 2, 2, 2, 2, 2, 2}};
  std::vector<Complex> product{1};
  for (const double first : {.25, .5, .125, .75}) {
    for (const Complex entry : std::exchange(product, {})) {
      product.insert(product.end(), {entry * first, entry * (1 - first)});
    }
  }
  Problem problem(network, {{6, product}});
  int factored = 0;
  for (const Rank size : {1, 2}) {
    PlanOptions options{.path = SsaPath{{2, 6}, {3, 7}, {4, 8}, {5, 9}, {0, 10}, {11, 1}},
                        .gang_size = size,
                        .environments = network.inputs};
    const double merged = make_plan(network, {.nodes = size}, options).prediction.flops;
    options.outer_products = find_outer_products(network, problem.leaf_file);
    const Plan plan = decode_plan(encode_plan(make_plan(network, {.nodes = size}, options)));
    factored += plan.prediction.flops < merged;
    const RangeTask task = all_ranges(problem, plan)[0];
    run_gang(problem, plan, size, {task});
    expect_right_environments(problem, plan, task);
  }
  EXPECT_GT(factored, 0);
}

TEST_F(ExecutorTest, TwoSitesThatAnOuterProductJoinsAreAbsorbedApart) {
  int factored = 0;
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem = problem_with_outer_product(seed);
    const Rank size = 1 + seed % 4;
    PlanOptions options{.seed = seed,
                        .path = SsaPath{{2, 4}, {5, 3}, {0, 6}, {7, 1}},
                        .min_slices = seed % 5 == 0 ? 4u : 1u,
                        .gang_size = size,
                        .environments = problem.network.inputs};
    const double merged = make_plan(problem.network, {.nodes = size}, options).prediction.flops;
    options.outer_products = find_outer_products(problem.network, problem.leaf_file);
    ASSERT_EQ(options.outer_products, std::vector<std::uint32_t>{4});
    Plan plan = decode_plan(encode_plan(make_plan(problem.network, {.nodes = size}, options)));
    factored += plan.prediction.flops < merged;
    plan.slices_per_range = plan.slices;
    const RangeTask task = all_ranges(problem, plan)[0];
    run_gang(problem, plan, size, {task});
    expect_right_environments(problem, plan, task);
  }
  EXPECT_GT(factored, 10);
}

// A lattice that is long enough for snapshots of every kind.
class SnapshotTest : public ExecutorTest {
 protected:
  static constexpr Rank kSize = 3;

  Plan plan_with(Bytes disk, double remake_seconds) const {
    return with_backward_sweep(
        forward_,
        {.gang_size = kSize, .memory = 0, .disk = disk, .remake_time = Seconds(remake_seconds)});
  }

  // All environments, in units of the value's exponent.
  std::vector<Complex> take_outputs(const Plan& plan) {
    const Path file = problem_.folder.path() / "result";
    const ResultSummary summary = assemble_result(
        plan, [&](auto) { return SumFile{task_.sum_file}; }, file);
    std::filesystem::remove(task_.sum_file);
    std::vector<Complex> all;
    for (const ResultSummary& output : summary.environments) {
      std::vector<Complex> entries(output.elements());
      read_elements(File::open(file), output.element, output.first_element, entries);
      for (const Complex entry : entries) {
        all.push_back(entry * std::ldexp(1.0, output.exp2 - summary.exp2));
      }
    }
    return all;
  }

  const layout::Example strip_ = layout::strip_example(4, 16, 2);
  Problem problem_{strip_.network};
  const Plan forward_ =
      make_plan(strip_.network, {.nodes = kSize}, {.path = strip_.path, .gang_size = kSize});
  RangeTask task_ = all_ranges(problem_, forward_)[0];
};

double distance(const std::vector<Complex>& found, const std::vector<Complex>& expected) {
  double error = 0, size = 0;
  for (std::size_t i = 0; i < expected.size(); ++i) {
    error += std::abs(found.at(i) - expected[i]);
    size += std::abs(expected[i]);
  }
  return error / size;
}

TEST_F(SnapshotTest, TheDiskSparesWorkAndIsUsedWithinItsRoom) {
  double last = backward::count_multiply_adds(plan_with(0, INFINITY).program);
  for (const Bytes disk : {8 * KiB, 1 * MiB}) {
    const Program program = plan_with(disk, INFINITY).program;
    EXPECT_LT(backward::count_multiply_adds(program), last);
    last = backward::count_multiply_adds(program);
    EXPECT_LE(layout::place_on_disk(program, {1, kSize}).size, disk);
  }
}

TEST_F(SnapshotTest, ANewGangComputesAgainWhatItsCheckpointLeftOut) {
  const Plan roomy = with_backward_sweep(forward_, {.gang_size = kSize});
  run_gang(problem_, roomy, kSize, {task_});
  const std::vector<Complex> expected = take_outputs(roomy);

  for (const double remake_seconds : {40, 100, 1000}) {
    SCOPED_TRACE(remake_seconds);
    Plan plan = plan_with(64 * KiB, remake_seconds);
    EXPECT_TRUE(std::ranges::any_of(plan.program.values, &Value::on_disk));
    for (Operation& operation : plan.program.operations) {
      operation.checkpoint_after = problem_.below(plan.program.operations.size()) < 12;
    }
    task_.resume_from = nullptr;
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem_, plan, kSize, task_);
    EXPECT_LT(distance(take_outputs(plan), expected), 1e-11);
    for (FileCheckpoint& checkpoint : checkpoints) {
      task_.resume_from = &checkpoint;
      run_gang(problem_, plan, 1 + problem_.below(5), {task_});
      EXPECT_LT(distance(take_outputs(plan), expected), 1e-11) << checkpoint.at.operation;
    }
  }
}

TEST_F(SnapshotTest, ComputingAgainTakesAsLongAsPredictedAndNoLongerThanAllowed) {
  for (const double allowed : {0, 40, 100, 1000}) {
    const Program program = plan_with(64 * KiB, allowed).program;
    std::vector<double> seconds;
    for (const Operation& operation : program.operations) seconds.push_back(operation.seconds);
    const std::vector<double> predicted = backward::remaking_seconds(program, seconds);
    EXPECT_LE(std::ranges::max(predicted), allowed);
    for (std::size_t done = 1; done <= seconds.size(); done += 7) {
      const std::vector<bool> repeated = backward::repeated_operations(program, done);
      ASSERT_EQ(std::inner_product(repeated.begin(), repeated.end(), seconds.begin(), 0.0),
                predicted[done - 1]);
    }
  }
}

struct Vandal : Supervisor {
  void reached(const Position&, const ExecutionStats&) override {
    if (!std::filesystem::exists(file)) return;
    File snapshots = File::reopen(file);
    snapshots.write(snapshots.size() - 1, bytes_of(std::string_view("x")));
  }

  Path file;
};

// Its disk loses every write, so the file holds what the last job left there.
struct Amnesiac : Supervisor {
  void reached(const Position&, const ExecutionStats&) override {
    if (!std::filesystem::exists(file)) return;
    if (left.size() == calls) left.push_back(read_file(file));
    File::reopen(file).write(0, bytes_of(left[calls++]));
  }

  Path file;
  std::vector<std::string> left;
  std::size_t calls = 0;
};

TEST_F(SnapshotTest, ASnapshotThatAnotherJobLeftInItsPlaceIsNeverUsed) {
  const Plan plan = plan_with(64 * KiB, INFINITY);
  std::vector<Amnesiac> disks(kSize);
  disks[1].file = snapshot_file(problem_, 1);
  run_gang(problem_, plan, disks, {task_});
  disks[1].calls = 0;
  EXPECT_THROW(run_gang(problem_, plan, disks, {task_}), Unavailable);
}

TEST_F(SnapshotTest, ASnapshotThatItsDiskHasDamagedIsNeverUsed) {
  std::vector<Vandal> vandals(kSize);
  vandals[1].file = snapshot_file(problem_, 1);
  EXPECT_THROW(run_gang(problem_, plan_with(64 * KiB, INFINITY), vandals, {task_}), Unavailable);
}

}  // namespace
}  // namespace harrow
