// For tests: plans with a backward sweep, and a check of their environments.
#pragma once

#include "execute/testing/executor_test.h"
#include "plan/backward/differentiate.h"
#include "plan/layout/placement.h"

namespace harrow {

// The value is linear in each leaf, so a random one in its place tests all of its environment.
inline void expect_right_environments(Problem& problem, const ResultSummary& summary,
                                      const Path& file) {
  EXPECT_LT(problem.error_of(summary, file), 1e-10);
  for (std::size_t leaf = 0; leaf < problem.leaves.size(); ++leaf) {
    const ResultSummary& output = summary.environments.at(leaf);
    std::vector<Complex> environment(output.elements()), other(output.elements());
    read_elements(File::open(file), output.element, output.first_element, environment);
    Complex value = 0;
    double size = 0;
    for (std::size_t i = 0; i < other.size(); ++i) {
      other[i] = std::normal_distribution()(problem.random);
      const Complex term = other[i] * environment[i] * std::ldexp(1.0, output.exp2);
      value += term;
      size += std::abs(term);
    }
    std::swap(problem.leaves[leaf], other);
    EXPECT_LE(std::abs(value - problem.reference()[0]), 1e-10 * size) << "leaf " << leaf;
    std::swap(problem.leaves[leaf], other);
  }
}

inline void expect_right_environments(Problem& problem, const Plan& plan, const RangeTask& task) {
  const Path file = problem.folder.path() / "result";
  const ResultSummary summary = assemble_result(
      plan, [&](auto) { return SumFile{task.sum_file}; }, file);
  expect_right_environments(problem, summary, file);
}

// Each forward operation counts as a second.
inline Plan with_backward_sweep(Plan plan, const backward::Resources& resources) {
  for (Operation& operation : plan.program.operations) operation.seconds = 1;
  plan.program = backward::differentiate(backward::factor_operands(plan.program, {}),
                                         plan.network.inputs, resources);
  plan.program.workspace_elements = needed_workspace(plan.program);
  layout::place_replicated_values(plan.program);
  return decode_plan(encode_plan(plan));
}

// With no memory for snapshots, so that whatever is not on disk is computed again.
inline Plan plan_without_memory(Problem& problem, Rank size) {
  return with_backward_sweep(make_plan(problem.network, {.nodes = size}, {.gang_size = size}),
                             {.gang_size = size,
                              .memory = 0,
                              .disk = problem.below(2) * MiB,
                              .remake_time = Seconds(problem.below(30))});
}

}  // namespace harrow
