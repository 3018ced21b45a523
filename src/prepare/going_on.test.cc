#include "prepare/going_on.h"

#include <bit>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/bound.h"
#include "execute/capture.h"
#include "execute/testing/executor_test.h"
#include "plan/testing/networks.h"

namespace harrow {
namespace {

struct InheritedCheckpoint : FileCheckpoint {
  const Inheritance* inheritance() const override { return from ? &*from : nullptr; }

  std::optional<Inheritance> from;
};

class GoingOnTest : public ExecutorTest {
 protected:
  // Of a run, which is not scaled back if it is a check.
  std::vector<Complex> result_of_run(const Problem& problem, const Plan& plan,
                                     const RangeTask& task) {
    const Path file = problem.folder.path() / "result";
    const ResultSummary summary = assemble_result(
        plan, [&](std::uint64_t) { return SumFile{task.sum_file}; }, file);
    std::vector<Complex> elements(summary.elements());
    read_elements(File::open(file), summary.element, 0, elements);
    for (Complex& element : elements) element *= std::ldexp(1.0, summary.exp2);
    return elements;
  }

  static void expect_same(const std::vector<Complex>& found, const std::vector<Complex>& expected) {
    double largest = 0, error = 0;
    for (std::size_t i = 0; i < expected.size(); ++i) {
      largest = std::max(largest, std::abs(expected[i]));
      error = std::max(error, std::abs(found.at(i) - expected[i]));
    }
    EXPECT_LE(error, 1e-10 * largest);
  }

  // Hands pairs of checkpoints to a plan for another cluster, and one of them on to a third.
  // Returns how many were read under another plan.
  std::size_t hand_over(Problem& problem, Plan plan, Rank size, std::size_t pairs) {
    if (!can_hand_over(plan)) return 0;
    plan.checks = choose_checks(plan, std::nullopt, {.verify = true});
    for (Operation& operation : plan.program.operations) {
      if (tight_) break;
      operation.checkpoint_after =
          !std::holds_alternative<Load>(operation.action) &&
          (plan.program.operations.size() < 40 || makes_blocks(plan.program, operation) ||
           problem.below(40) == 0);
    }
    RangeTask task = all_ranges(problem, plan).front();
    task.run = problem.below(2);
    const std::vector<FileCheckpoint> taken = take_checkpoints(problem, plan, size, task);
    const std::vector<Complex> expected = result_of_run(problem, plan, task);

    std::size_t read = 0;
    for (; pairs > 0 && !taken.empty(); --pairs) {
      std::vector<InheritedCheckpoint> checkpoints(2);
      for (FileCheckpoint& one : checkpoints) one = taken[problem.below(taken.size())];
      Plan old = plan;
      for (int change = 0; change < 2 && !checkpoints.empty(); ++change) {
        const std::optional<Plan> fresh = change_plan(old, checkpoints, problem);
        if (!fresh) break;
        // The sums of the runs that are done serve the new plan.
        expect_same(result_of_run(problem, *fresh, task), expected);
        run_gang(problem, *fresh, 1 + problem.below(5), {task});
        expect_same(result_of_run(problem, *fresh, task), expected);
        for (InheritedCheckpoint& checkpoint : checkpoints) {
          RangeTask resumed = task;
          resumed.resume_from = &checkpoint;
          std::filesystem::remove(task.sum_file);
          run_gang(problem, *fresh, 1 + problem.below(5), {resumed});
          expect_same(result_of_run(problem, *fresh, task), expected);
          ++read;
        }
        old = *fresh;
      }
    }
    return read;
  }

  std::optional<Plan> change_plan(const Plan& old, std::vector<InheritedCheckpoint>& checkpoints,
                                  Problem& problem) try {
    GoingOn going_on(old);
    std::erase_if(checkpoints,
                  [&](const InheritedCheckpoint& one) { return !going_on.keep(one.at); });
    // Slow cores make it worth cutting small tensors.
    ClusterProfile profile{.nodes = static_cast<Rank>(1 + problem.below(40)), .memory = 256 * MiB};
    profile.rates.flops_per_core = 1e4;
    if (tight_ && !has_parts(old.program)) profile = *tight_;
    ++changes_;
    Plan fresh = decode_plan(encode_plan(going_on.plan_for(profile)));
    in_parts_ += has_parts(fresh.program);
    for (InheritedCheckpoint& one : checkpoints) {
      Bequest passed = going_on.pass_on({one.at, one.from}, fresh);
      one.at = passed.position;
      one.from = std::move(passed.inheritance);
    }
    return fresh;
  } catch (const Refused& refusal) {
    refusals_.emplace_back(refusal.what());
    return std::nullopt;
  }

  // Two checkpoints may hold one tensor in two layouts, and a program passes through only one.
  void TearDown() override {
    EXPECT_LE(refusals_.size(), changes_ / 5) << testing::PrintToString(refusals_);
  }

  std::optional<ClusterProfile> tight_;  // For every other change.
  std::size_t changes_ = 0, in_parts_ = 0;
  std::vector<std::string> refusals_;
};

TEST_F(GoingOnTest, AnyNetworkGoesOnFromItsCheckpointsInEitherRun) {
  std::size_t read = 0;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Rank size = 1 + problem.below(5);
    read += hand_over(problem, problem.plan(size), size, 1);
  }
  EXPECT_GT(read, 50);
}

TEST_F(GoingOnTest, SoDoLatticesAndCircuits) {
  using namespace order::testing;
  for (Network network :
       {density_matrix(5, 6, 2, {}), density_matrix(4, 5, 2, {9, 10}), circuit(4, 10)}) {
    network.labels.resize(network.sizes.size());
    Problem problem(network);
    const Plan plan = make_plan(network, {.nodes = 3}, {.budget = Seconds(), .gang_size = 3});
    EXPECT_GT(hand_over(problem, plan, 3, 3), 4);
  }
}

TEST_F(GoingOnTest, AJobInPartsGoesOnWholeAndThenInPartsAgain) {
  Network network = order::testing::peps_norm(order::testing::Lattice::kSquare, 10, 12);
  network.element = ElementType::kFloat64;
  network.labels.resize(network.sizes.size());
  Problem problem(network);
  const Plan roomy = make_plan(network, {.nodes = 4}, {.budget = Seconds(), .gang_size = 4});
  tight_ = {.nodes = 1, .memory = 64 * MiB, .embedded = true};
  while (!has_parts(GoingOn(roomy).plan_for(*tight_).program)) *tight_->memory -= MiB;
  Plan plan = GoingOn(roomy).plan_for(*tight_);
  // Any one place in each of its middle sixths, and so mostly in the middle of a stretch.
  const std::size_t sixth = plan.program.operations.size() / 6;
  for (Operation& operation : plan.program.operations) operation.checkpoint_after = false;
  for (std::size_t first = 2 * sixth; first < 5 * sixth; first += sixth)
    plan.program.operations[first + problem.below(sixth)].checkpoint_after = true;
  EXPECT_GT(hand_over(problem, plan, 4, 2), 2);
  EXPECT_GT(in_parts_, 0);
}

// A lattice, and the most memory on which one node needs parts for it.
std::pair<Plan, ClusterProfile> lattice_and_tight_node() {
  Network network = order::testing::peps_norm(order::testing::Lattice::kSquare, 10, 12);
  network.element = ElementType::kFloat64;
  const Plan roomy = make_plan(network, {.nodes = 4}, {.budget = Seconds(), .gang_size = 4});
  ClusterProfile tight{.nodes = 1, .memory = 64 * MiB, .embedded = true};
  while (!has_parts(GoingOn(roomy).plan_for(tight).program)) *tight.memory -= 2 * MiB;
  return {roomy, tight};
}

TEST_F(GoingOnTest, ALayoutInPartsIsFoundHoweverLateItIs) {
  const auto [roomy, tight] = lattice_and_tight_node();
  EXPECT_TRUE(has_parts(GoingOn(roomy).plan_for(tight, {Seconds{0}, {}}).program));
}

TEST_F(GoingOnTest, ALayoutForMoreNodesStillFitsThoseThatItMustKeepWithin) {
  auto [roomy, profile] = lattice_and_tight_node();
  profile.nodes = 12;
  GoingOn going_on(roomy);
  ASSERT_GT(going_on.plan_for(profile).min_nodes, 1);
  going_on.keep_within(*profile.memory);
  EXPECT_EQ(going_on.plan_for(profile).min_nodes, 1);
}

// Bonds of 2. At each site, half of the bonds have the value 1.
Problem six_vertex_model(int width, int length) {
  Network network = order::testing::patch(width, length, [](int, int) { return true; });
  network.labels.resize(network.sizes.size());
  Problem::Leaves leaves;
  for (std::size_t site = 0; site < network.inputs.size(); ++site) {
    const auto axes = static_cast<int>(network.inputs[site].size());
    const int ones = axes / 2 + (axes % 2 == 1 && site < network.inputs.size() / 2);
    for (unsigned entry = 0; entry < 1u << axes; ++entry)
      leaves[site].push_back(std::popcount(entry) == ones ? Complex(1 + entry % 3, 0.1) : 0);
  }
  return Problem(network, leaves);
}

TEST_F(GoingOnTest, SoDoesAPlanInSectors) {
  Problem problem = six_vertex_model(12, 14);
  const PlanOptions options{.budget = Seconds(),
                            .gang_size = 4,
                            .symmetry = find_symmetry(problem.network, problem.leaf_file),
                            .insists_on_symmetry = true};
  const Plan plan = make_plan(problem.network, {.nodes = 4}, options);
  ASSERT_FALSE(plan.program.sector_phases.empty());
  EXPECT_GT(hand_over(problem, plan, 4, 8), 16);
}

TEST_F(GoingOnTest, SoDoesANormOfWhichHalfIsStored) {
  Network network = order::testing::peps_norm(order::testing::Lattice::kSquare, 7, 8);
  network.labels.resize(network.sizes.size());
  const Problem kets(network);
  Problem::Leaves leaves;
  for (std::size_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
    for (const Complex entry : kets.leaves[leaf - leaf % 2])
      leaves[leaf].push_back(leaf % 2 == 0 ? entry : std::conj(entry));
  }
  Problem problem(network, leaves);
  const PlanOptions options{.budget = Seconds(),
                            .gang_size = 4,
                            .symmetry = find_mirror_alone(network, problem.leaf_file),
                            .insists_on_symmetry = true};
  const Plan plan = make_plan(network, {.nodes = 4}, options);
  ASSERT_TRUE(plan.program.is_mirrored());
  EXPECT_GT(hand_over(problem, plan, 4, 8), 16);
}

TEST_F(GoingOnTest, ACheckpointThatIsReadAsAnothersIsFoundDamaged) {
  Problem problem = six_vertex_model(6, 8);
  Plan plan = make_plan(problem.network, {.nodes = 3}, {.budget = Seconds(), .gang_size = 3});
  for (Operation& operation : plan.program.operations)
    operation.checkpoint_after = makes_blocks(plan.program, operation);
  RangeTask task = all_ranges(problem, plan).front();
  const std::vector<FileCheckpoint> taken = take_checkpoints(problem, plan, 3, task);
  std::vector<InheritedCheckpoint> checkpoints(1);
  static_cast<FileCheckpoint&>(checkpoints[0]) = taken.at(taken.size() / 2);
  const Plan fresh = change_plan(plan, checkpoints, problem).value();
  ++checkpoints.at(0).from->taken_at.operation;
  task.resume_from = &checkpoints[0];
  EXPECT_THROW(run_gang(problem, fresh, 1, {task}), CheckpointDamaged);
}

TEST(GoingOn, ABoundCountsTheRoundingsOfBothPrograms) {
  const Network network = order::testing::patch(6, 8, [](int, int) { return true; });
  Plan plan = make_plan(network, {.nodes = 3}, {.budget = Seconds(), .gang_size = 3});
  plan.checks.rounding_bound = 1e-11;
  EXPECT_GT(GoingOn(plan).plan_for({.nodes = 9}).checks.rounding_bound, 1e-11);
  plan.checks.rounding_bound = plan.checks.goal.tolerance;
  plan.checks.assurance = Assurance::kMeasured;
  EXPECT_EQ(GoingOn(plan).plan_for({.nodes = 9}).checks.rounding_bound, 0);
}

TEST_F(GoingOnTest, ABoundThatTwoProgramsWouldExceedGivesWayToACheck) {
  Problem problem = six_vertex_model(6, 8);
  Problem::Leaves leaves;
  for (std::size_t leaf = 0; leaf < problem.network.inputs.size(); ++leaf) {
    for (const Complex entry : problem.leaves[leaf]) leaves[leaf].push_back(entry.real());
  }
  Problem positive(problem.network, leaves);
  Plan plan = make_plan(positive.network, {.nodes = 3}, {.budget = Seconds(), .gang_size = 3});
  plan.checks = choose_checks(plan, positive.leaf_file, {.tolerance = 1.1 * rounding_bound(plan)});
  ASSERT_EQ(plan.checks.assurance, Assurance::kBounded);
  RangeTask answer = all_ranges(positive, plan).front();
  run_gang(positive, plan, 3, {answer});

  const Plan fresh =
      decode_plan(encode_plan(GoingOn(plan, positive.leaf_file).plan_for({.nodes = 9})));
  EXPECT_EQ(fresh.checks.rounding_bound, 0);
  const Path& folder = positive.folder.path();
  const auto file_of = [&](std::uint32_t run) {
    return run == 0 ? answer.sum_file : folder / fmt::format("run-{}", run);
  };
  const auto sums = [&](std::uint32_t run) -> SumFiles {
    return [&, run](std::uint64_t) { return SumFile{file_of(run)}; };
  };
  std::vector<std::uint32_t> further;
  const auto weigh = [&] {
    return conclude(fresh, further, sums, positive.leaf_file, folder / "result", folder / "scratch")
        .verdict;
  };
  while (std::holds_alternative<NextRun>(weigh())) {
    RangeTask check = answer;
    check.run = std::get<NextRun>(weigh()).run;
    check.sum_file = file_of(check.run);
    run_gang(positive, fresh, 2, {check});
    further.push_back(check.run);
  }
  EXPECT_FALSE(further.empty());
  const auto accuracy = std::get<Accuracy>(weigh());
  EXPECT_EQ(accuracy.assurance, Assurance::kMeasured);
  EXPECT_EQ(accuracy.inexactness, Inexactness::kNone);
}

}  // namespace
}  // namespace harrow
