#include "ledger/jobs/records.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

TEST(JobShape, MoreSlicesNeverMakeFewerSteps) {
  JobShape shape{.invariant_steps = 5, .slice_steps = 1 << 17, .runs = 2};
  EXPECT_EQ(shape.steps(), 10u + (1 << 18));
  for (int doubling = 0; doubling < 56; ++doubling) {
    const std::uint64_t before = shape.steps();
    shape.slices *= 2;
    EXPECT_GE(shape.steps(), before);
  }
}

}  // namespace
}  // namespace harrow
