// Counts the allocations of the whole test program, which is why this test has a file of its own.
#include <gtest/gtest.h>

#include "execute/executor.h"
#include "execute/testing/problem.h"
#include "plan/testing/examples.h"
#include "tensor/testing/count_allocations.h"

namespace harrow {
namespace {

TEST(SmallSlices, AllocateNothingOnceEachLeafHasTakenItsForms) {
  layout::Example example = layout::strip_example(6, 6, 2);
  for (IndexId index = 0; index < 60; index += 6) example.slicing.push_back({index, 2});
  const Problem problem(example.network);
  const Plan plan = *lay_out(example.network, example.path, example.slicing, {}, {}).plan;
  Supervisor unsupervised;
  Executor executor({plan, problem.leaf_file, nullptr, unsupervised});
  const auto allocations_of = [&](SliceRange range) {
    const RangeTask task{range, problem.folder.path() / "sum"};
    const std::uint64_t before = harrow::testing::allocations;
    executor.run(task);
    return harrow::testing::allocations - before;
  };
  allocations_of({0, plan.slices});
  EXPECT_EQ(allocations_of({0, plan.slices}), allocations_of({0, 1}));
}

}  // namespace
}  // namespace harrow
