#include <ucontext.h>

#include <bit>
#include <cfenv>
#include <csignal>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/auditing.h"
#include "execute/capture.h"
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

TEST_F(SectorsTest, BlocksChangeHandsAtAnyPlace) {
  is_restless_ = true;
  Problem problem = six_vertex_model();
  Plan plan = plan_in_sectors(problem, 1, {.min_slices = 4});
  for (Operation& operation : plan.program.operations) operation.checkpoint_after = true;
  const std::vector<RangeTask> tasks = all_ranges(problem, plan);
  run_gang(problem, plan, 3, tasks);
  expect_right(problem, plan, tasks);
  EXPECT_GT(deals_, 3);
}

TEST_F(SectorsTest, AMirroredPlanTakesNoCheckpointOfTheOlderFormat) {
  Problem problem = six_vertex_model();
  Plan plan = plan_in_sectors(problem);
  for (Operation& operation : plan.program.operations)
    operation.checkpoint_after = operation.steps > 0;
  RangeTask task = all_ranges(problem, plan).front();
  std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, 3, task);
  task.resume_from = &checkpoints.at(1);
  plan.program.charges.images.resize(problem.network.sizes.size());
  EagerSupervisor supervisor;
  Executor executor({plan, problem.leaf_file, nullptr, supervisor, 1});
  EXPECT_THROW(executor.run(task), CheckpointDamaged);
}

// While it lives, this thread's rounding mode changes every few microseconds.
class FaultyProcessor {
 public:
  FaultyProcessor() {
    struct sigaction action {};
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    action.sa_sigaction = [](int, siginfo_t*, [[maybe_unused]] void* state) {
#ifdef __x86_64__
      constexpr unsigned kTowardZero = 3 << 13;
      static_cast<ucontext_t*>(state)->uc_mcontext.fpregs->mxcsr ^= kTowardZero;
#endif
    };
    sigaction(SIGRTMAX, &action, nullptr);
    sigevent event{.sigev_signo = SIGRTMAX, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    HARROW_CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0);
    const itimerspec period{{0, 100'000}, {0, 100'000}};
    timer_settime(timer_, 0, &period, nullptr);
  }
  ~FaultyProcessor() {
    timer_delete(timer_);
    std::fesetround(FE_TONEAREST);
  }

 private:
  timer_t timer_{};
};

TEST_F(SectorsTest, AnAuditedRunPassesOnSoundProcessorsAndFindsAFaultyOne) {
  Problem problem = six_vertex_model();
  const PlanOptions backward{.gang_size = 3, .environments = problem.network.inputs};
  for (Plan plan : {plan_in_sectors(problem), plan_in_sectors(problem, 1, backward),
                    make_plan(problem.network, {.nodes = 3}, backward)}) {
    plan.prediction.flops = 1e12;
    plan.checks = choose_checks(plan, problem.leaf_file, {});
    RangeTask task = all_ranges(problem, plan).front();
    task.run = plan.checks.first_runs;
    task.strict_audits = true;
    task.snapshot_file = snapshot_file(problem, 0);
    ASSERT_TRUE(is_audited(plan, task.run));
    for (const Rank size : {1, 3}) run_gang(problem, plan, size, {task});
#ifdef __x86_64__
    // The small products have audits of their own, which may strike first.
    std::string failure;
    for (int tries = 0; tries < 20'000 && !failure.starts_with("the same arithmetic"); ++tries) {
      EagerSupervisor supervisor;
      Executor executor({plan, problem.leaf_file, nullptr, supervisor, 1});
      try {
        const FaultyProcessor faulty;
        executor.run(task);
      } catch (const Miscalculated& error) {
        failure = error.what();
      }
    }
    EXPECT_TRUE(failure.starts_with("the same arithmetic")) << failure;
#endif
  }
}

// The first run gets the sums of another, which has other factors on its leaves.
TEST_F(SectorsTest, TwoAuditedRunsReplaceMiscalculatedEnvironments) {
  Problem problem = six_vertex_model();
  Plan plan = plan_in_sectors(problem, 1, {.environments = problem.network.inputs});
  plan.prediction.flops = 1e12;
  plan.checks = choose_checks(plan, problem.leaf_file, {});
  std::vector tasks(5, all_ranges(problem, plan).front());
  for (std::uint32_t run = 0; RangeTask & task : tasks) {
    task.sum_file += std::to_string(task.run = run++);
    task.strict_audits = true;
  }
  run_gang(problem, plan, 3, tasks);
  const RunSums sums = [&](std::uint32_t run) -> SumFiles {
    return [&, run](auto) { return SumFile{tasks[run == 0 ? 4 : run].sum_file}; };
  };
  const Path result = problem.folder.path() / "result", scratch = problem.folder.path() / "check";
  EXPECT_EQ(std::get<NextRun>(conclude(plan, {}, sums, {}, result, scratch).verdict).run, 2);
  const auto [summary, verdict] = conclude(plan, {2, 3}, sums, {}, result, scratch);
  EXPECT_EQ(std::get<Accuracy>(verdict).inexactness, Inexactness::kNone);
  check_result_file(summary, result);
  expect_right_environments(problem, summary, result);
}

TEST_F(SectorsTest, ALargeJobWithoutNegativeNumbersGetsASecondRun) {
  Problem::Leaves weights;
  const Problem model = six_vertex_model();
  for (const std::vector<Complex>& leaf : model.leaves) {
    std::vector<Complex>& own = weights[weights.size()];
    for (const Complex entry : leaf) own.emplace_back(entry.real());
  }
  const Problem problem(model.network, weights);
  Plan plan = plan_in_sectors(problem);
  EXPECT_EQ(choose_checks(plan, problem.leaf_file, {}).assurance, Assurance::kBounded);
  plan.prediction.flops = 1e12;
  EXPECT_EQ(choose_checks(plan, problem.leaf_file, {}).first_runs, 2);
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
