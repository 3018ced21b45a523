// Checkpoints within one operation.
#include <gtest/gtest.h>

#include <algorithm>

#include "execute/capture.h"
#include "execute/testing/environments.h"
#include "execute/tunables.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

// Asks for a checkpoint after about every second stage, and leaves it pinned while the work goes
// on. Its stages are mostly as short as they can be.
struct StageSupervisor : EagerSupervisor {
  Seconds patience_for_a_place() override { return Seconds{0}; }
  Seconds least_stage_time(const Position&) override {
    return Seconds{!is_tireless && ++stages % 3 == 0 ? 1e-4 * (1 + stages % 7) : 0};
  }
  Wish overdue_checkpoint_wish(const Position& at) override {
    const bool wanted = at.within.begun() && at.operation >= from_operation && captures.size() < 8;
    return wanted && (is_tireless || ++looks % 2 == 1) ? Wish::kDue : Wish::kNone;
  }

  bool is_tireless = false;  // It asks after every stage, and all are short.
  std::uint32_t from_operation = 0;
  unsigned stages = 0, looks = 0;
};

class Stages : public ExecutorTest {
 protected:
  static Plan with_times(Plan plan, Seconds each) {
    plan.slices_per_range = plan.slices;
    for (Operation& operation : plan.program.operations) operation.seconds = each.count();
    return plan;
  }

  Rank draw_gang(Problem& problem) {
    weights_.resize(1 + problem.below(6));
    for (std::uint64_t& weight : weights_) weight = 1 + problem.below(1 << problem.below(4));
    return weights_.size();
  }

  // Runs the task on a new gang, and returns the checkpoints that it took.
  std::vector<FileCheckpoint> run_in_stages(Problem& problem, const Plan& plan, Rank size,
                                            const RangeTask& task,
                                            std::uint32_t from_operation = 0) {
    std::filesystem::remove(task.sum_file);
    std::vector<StageSupervisor>& members = gangs_.emplace_back(size);
    for (StageSupervisor& member : members) {
      member.from_operation = from_operation;
      member.is_tireless = saves_after_every_stage_;
    }
    run_gang(problem, plan, members, {task});
    std::vector<FileCheckpoint> checkpoints;
    for (const auto& [position, file] : members.front().captures) {
      FileCheckpoint& checkpoint = checkpoints.emplace_back();
      checkpoint.at = position;
      checkpoint.weights = weights_;
      for (auto& member : members) checkpoint.captures.push_back(member.captures.at(position));
    }
    return checkpoints;
  }

  static Network one_product() {
    return {.inputs = {{0, 1}, {1, 2}},
            .output = {0, 2},
            .sizes = {24, 60, 36},
            .labels = {"i", "k", "j"}};
  }

  bool saves_after_every_stage_ = false;
  std::deque<std::vector<StageSupervisor>> gangs_;  // They own the captures' files.
};

// Each member's pool is only as large as its own share needs.
TEST_F(Stages, AnyGangGoesOnFromWithinAnyOperationAgainAndAgain) {
  std::map<std::size_t, int> resumed;  // By the kind of operation.
  for (std::uint64_t seed = 5000; seed < 5120 && !HasFailure(); ++seed, gangs_.clear()) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    problem.environments = seed % 2 == 0;
    if (problem.environments) problem.network.output.clear();
    const Rank size = 2 + problem.below(5);
    Plan plan = with_times(seed % 4 == 0 ? plan_without_memory(problem, size) : problem.plan(size),
                           Seconds{1});
    if (seed % 6 == 1) plan = with_smaller_pieces(plan, problem);
    threads_ = seed % 5 == 0 && give_threads_whole_blocks(plan, 2) ? 2 : 1;
    const std::vector<Operation>& operations = plan.program.operations;
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    FileCheckpoint start;
    for (int gang = 0; gang < 3; ++gang) {
      const auto taken = run_in_stages(problem, plan, draw_gang(problem), tasks[0],
                                       problem.below(1 + problem.below(2) * operations.size()));
      expect_right(problem, plan, tasks);
      if (problem.environments) expect_right_environments(problem, plan, tasks[0]);
      if (gang > 0) ++resumed[operations[start.at.operation].action.index()];
      if (taken.empty()) break;
      start = taken[problem.below(taken.size())];
      tasks[0].resume_from = &start;
    }
  }
  for (const Operation& kind : {Operation{Phase{}}, Operation{Multiply{}}, Operation{Gradient{}}}) {
    EXPECT_GE(resumed[kind.action.index()], 3) << kind.action.index();
  }
}

// The sum's file has the running error estimate too.
TEST_F(Stages, NeitherStagesNorAChangeOfGangAlterABitOfAResultOrOfItsCheck) {
  const layout::Example strip = layout::strip_example(5, 4, 2);
  for (const Network& network : {one_product(), strip.network}) {
    Problem problem(network);
    Plan whole = with_times(make_plan(network, {.nodes = 3}, {.gang_size = 3}), {});
    whole.checks.runs = {Rounding::kPlain, Rounding::kPerturbed, Rounding::kLoud};
    const Plan staged = with_times(whole, Seconds{1});
    // The order of a multiply's terms depends on the gang that begins it.
    std::uint32_t last_multiply = 0;
    for (std::uint32_t i = 0; i < whole.program.operations.size(); ++i) {
      if (std::holds_alternative<Multiply>(whole.program.operations[i].action)) last_multiply = i;
    }
    for (RangeTask task = all_ranges(problem, whole)[0]; task.run < 3; ++task.run) {
      weights_ = {2, 1, 3};
      task.resume_from = nullptr;
      run_gang(problem, whole, 3, {task});
      const std::string expected = read_file(task.sum_file);
      std::vector<FileCheckpoint> taken = run_in_stages(problem, staged, 3, task, last_multiply);
      EXPECT_TRUE(read_file(task.sum_file) == expected);
      ASSERT_FALSE(taken.empty());
      for (std::size_t i = 0; i < taken.size(); i += 2) {
        task.resume_from = &taken[i];
        run_in_stages(problem, staged, draw_gang(problem), task);
        EXPECT_TRUE(read_file(task.sum_file) == expected) << taken[i].at.within.done;
      }
    }
  }
}

// The last stage of a phase packs what the earlier ones have held, where it lies.
TEST_F(Stages, AGangThatSends48BitsLeavesACaptureAsItWasWhileItsReaderIsHeldUp) {
  const layout::Example strip = layout::strip_example(6, 5, 4);
  Problem problem(strip.network);
  Plan plan = with_times(
      make_plan(strip.network, {.nodes = 3}, {.path = strip.path, .gang_size = 3}), Seconds{1});
  ASSERT_FALSE(has_multiply(plan.program));  // The order of its terms depends on the gang.
  plan.checks.narrow = true;
  RangeTask task = all_ranges(problem, plan)[0];
  run_gang(problem, plan, 3, {task});
  const std::string expected = read_file(task.sum_file);
  saves_after_every_stage_ = true;
  int resumed = 0;
  for (std::uint32_t from = 0; from < plan.program.operations.size(); ++from) {
    const auto* phase = std::get_if<Phase>(&plan.program.operations[from].action);
    if (!phase || phase->block_modes.empty()) continue;
    task.resume_from = nullptr;
    for (FileCheckpoint& taken : run_in_stages(problem, plan, 3, task, from)) {
      if (taken.at.operation != from) break;
      task.resume_from = &taken;
      run_gang(problem, plan, 2, {task});
      EXPECT_TRUE(read_file(task.sum_file) == expected);
      ++resumed;
    }
  }
  EXPECT_GE(resumed, 3);
}

TEST_F(Stages, AShortOperationIsNotCut) {
  Problem problem(one_product());
  const Plan plan = with_times(make_plan(problem.network, {.nodes = 3}, {.gang_size = 3}),
                               kLeastTimeForStages / 2);
  EXPECT_TRUE(run_in_stages(problem, plan, 3, all_ranges(problem, plan)[0]).empty());
}

TEST_F(Stages, NoCaptureIsTakenForOneOfAnotherStage) {
  Problem problem(one_product());
  const Plan plan =
      with_times(make_plan(problem.network, {.nodes = 3}, {.gang_size = 3}), Seconds{1});
  RangeTask task = all_ranges(problem, plan)[0];
  const FileCheckpoint taken = run_in_stages(problem, plan, 3, task).at(0);
  std::vector<FileCheckpoint> wrong(4, taken);
  ++wrong[0].at.within.done;
  ++wrong[1].at.within.total;
  ++wrong[2].at.within.begun_by[0];
  --wrong[3].at.operation;
  for (FileCheckpoint& checkpoint : wrong) {
    task.resume_from = &checkpoint;
    EXPECT_THROW(run_gang(problem, plan, 1, {task}), CheckpointDamaged);
  }
}

}  // namespace
}  // namespace harrow
