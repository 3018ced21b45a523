// Counts the allocations of the whole test program, which is why this test has a file of its own.
#include <gtest/gtest.h>

#include "tensor/testing/count_allocations.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

TEST(Run, ExecutingNeverAllocates) {
  const Mode a{0, 4}, b{1, 300}, c{2, 300}, d{3, 4}, e{4, 300};
  // A tile pass, a panel pass and a direct one.
  const RunShape shape{.input = {a, b, c},
                       .steps = {dense_step({a, d}, {a}), dense_step({b, e}, {b}),
                                 dense_step({c, d, e}, {c, d, e})}};
  Random random(1);
  std::vector<std::vector<Complex>> tensors{random_values(volume(shape.input), random)};
  for (const RunStep& step : shape.steps) {
    tensors.push_back(random_values(volume(step.operand), random));
  }
  WholeRun run(shape, tensors, 3);
  const std::uint64_t before = allocations;
  ASSERT_GT(before, 0);
  run.execute();
  EXPECT_EQ(allocations, before);
}

}  // namespace
}  // namespace harrow::testing
