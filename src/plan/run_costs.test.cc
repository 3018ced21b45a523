#include "plan/run_costs.h"

#include <gtest/gtest.h>

#include "plan/geometry.h"
#include "plan/layout/lay_out.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

TEST(RunCosts, AreThoseThatTheKernelsGiveEachRun) {
  RunCosts runs;
  for (unsigned seed = 0; seed < 100; ++seed) {
    const auto [network, path, slicing] = layout::random_example(seed);
    const Program program = lay_out(network, path, slicing, {}, {.gang_size = 3}).plan->program;
    for (const Operation& operation : program.operations) {
      const auto* phase = std::get_if<Phase>(&operation.action);
      if (!phase) continue;
      const RunShape shape = run_shape(program, *phase);
      const unsigned threads = 1 + seed % 3;
      const RunCost known = runs.of(shape, threads), asked = run_cost(shape, threads);
      ASSERT_EQ(known.workspace_elements, asked.workspace_elements);
      ASSERT_EQ(known.weighted_multiply_adds, asked.weighted_multiply_adds);
      ASSERT_EQ(known.elements_moved, asked.elements_moved);
    }
  }
}

}  // namespace
}  // namespace harrow
