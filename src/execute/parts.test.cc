#include <gtest/gtest.h>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/verdict.h"
#include "execute/testing/executor_test.h"
#include "plan/layout/lay_out.h"
#include "plan/testing/networks.h"

namespace harrow {
namespace {

// Along the tree's trunk, of any length, and with any of the modes that arise in them.
std::vector<layout::Stretch> draw_stretches(const layout::ModeTree& tree, Problem& problem) {
  std::vector<layout::Stretch> stretches;
  for (layout::TreeId id = tree.root(); !tree[id].is_leaf();) {
    layout::Stretch stretch{.top = id};
    Modes arisen;
    for (auto steps = 1 + problem.below(4); steps > 0 && !tree[id].is_leaf(); --steps) {
      arisen = followed_by(arisen, without(tree[tree[id].operand].modes, arisen));
      stretch.bottom = id = tree[id].main;
    }
    std::ranges::shuffle(arisen, problem.random);
    for (const Mode mode : without(arisen, tree[id].modes)) {
      if (problem.below(3) == 0 || volume(stretch.fixed()) * mode.size > 24) continue;
      (contains(tree[stretch.top].modes, mode) ? stretch.kept : stretch.summed).push_back(mode);
    }
    if (!stretch.fixed().empty()) stretches.push_back(stretch);
  }
  return stretches;
}

// One in three is sliced too. None if it has no stretch.
std::optional<Plan> plan_in_parts(Problem& problem, Rank gang_size) {
  const Network& network = problem.network;
  const SsaPath path = order::testing::path_in_given_order(network);
  Slicing slicing;
  const IndexId sliced = problem.below(3 * network.sizes.size());
  if (sliced < network.sizes.size() && network.sizes[sliced] > 1)
    slicing.push_back({sliced, padded_size(network.sizes[sliced])});
  const std::vector<layout::Stretch> stretches =
      draw_stretches({network, path, layout::ModeTable(network, slicing)}, problem);
  if (stretches.empty()) return std::nullopt;
  const ClusterProfile profile{.nodes = gang_size, .memory = 256 * MiB};
  Plan plan = lay_out(network, path, slicing, profile, {.gang_size = gang_size}, {}, stretches)
                  .plan.value();
  plan.slices_per_range = plan.slices;
  return decode_plan(encode_plan(plan));
}

class Parts : public ExecutorTest {
 protected:
  Rank draw_block_map(Problem& problem) {
    weights_.resize(1 + problem.below(6));
    for (std::uint64_t& weight : weights_) weight = 1 + problem.below(4);
    return weights_.size();
  }
};

// Each member's pool is only as large as its bound, so that is tested too.
TEST_F(Parts, GiveTheSumOverAllIndicesFromAnyCheckpointOnAnyGang) {
  int blocked = 0, replicated = 0, resumed = 0;
  for (std::uint64_t seed = 0; seed < 250 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    std::optional<Plan> plan = plan_in_parts(problem, 1 + seed % 5);
    if (!plan) continue;
    for (Operation& operation : plan->program.operations) {
      operation.checkpoint_after = problem.below(8) == 0;
      if (const auto* join = std::get_if<Join>(&operation.action))
        ++(plan->program.values[join->result].blocked() ? blocked : replicated);
    }
    std::vector<RangeTask> tasks = all_ranges(problem, *plan);
    std::vector<FileCheckpoint> saved =
        take_checkpoints(problem, *plan, draw_block_map(problem), tasks[0]);
    expect_right(problem, *plan, tasks);
    if (saved.empty()) continue;
    std::filesystem::remove(tasks[0].sum_file);
    tasks[0].resume_from = &saved[problem.below(saved.size())];
    run_gang(problem, *plan, draw_block_map(problem), tasks);
    expect_right(problem, *plan, tasks);
    ++resumed;
  }
  EXPECT_GT(std::min({blocked, replicated, resumed}), 50);
}

TEST_F(Parts, ChangeHandsAtAnyPlace) {
  is_restless_ = true;
  for (std::uint64_t seed = 300; seed < 360 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    std::optional<Plan> plan = plan_in_parts(problem, 2 + seed % 4);
    if (!plan) continue;
    for (Operation& operation : plan->program.operations) operation.checkpoint_after = true;
    const std::vector<RangeTask> tasks = all_ranges(problem, *plan);
    run_gang(problem, *plan, draw_block_map(problem), tasks);
    expect_right(problem, *plan, tasks);
  }
  EXPECT_GT(deals_, 100);
}

TEST_F(Parts, PassTheirAuditsAndTheirCheck) {
  int audited = 0;
  for (std::uint64_t seed = 1000; seed < 1200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    std::optional<Plan> plan = plan_in_parts(problem, 1 + seed % 4);
    if (!plan) continue;
    plan->checks = choose_checks(*plan, std::nullopt, {.tolerance = 1e-9, .probe = true});
    audited += plan->checks.audited;
    const auto file = [&](std::uint32_t run) {
      return problem.folder.path() / std::to_string(run);
    };
    for (std::uint32_t run = 0; run < 2; ++run) {
      RangeTask task{plan->range(0), file(run)};
      task.run = run;
      task.strict_audits = true;
      run_gang(problem, *plan, draw_block_map(problem), {task});
    }
    const RunSums sums = [&](std::uint32_t run) -> SumFiles {
      return [&, run](std::uint64_t) { return SumFile{file(run)}; };
    };
    const Path result = problem.folder.path() / "result", scratch = problem.folder.path() / "check";
    const auto [summary, verdict] = conclude(*plan, {}, sums, {}, result, scratch);
    EXPECT_TRUE(std::holds_alternative<Accuracy>(verdict));
    EXPECT_FALSE(summary.running.unbalanced);
    EXPECT_LT(problem.error_of(summary, result), 1e-12);
  }
  EXPECT_GT(audited, 50);
}

}  // namespace
}  // namespace harrow
