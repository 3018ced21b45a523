#include "tensor/workers.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/error.h"

namespace harrow {
namespace {

TEST(Workers, EachTaskRunsOnce) {
  Workers workers(4);
  for (std::uint64_t tasks = 0; tasks < 200; ++tasks) {
    std::vector<int> runs(tasks);
    workers.for_each(tasks, [&](std::uint64_t task) { ++runs[task]; });
    EXPECT_EQ(runs, std::vector<int>(tasks, 1));
  }
}

TEST(Workers, AFailedTaskReachesTheCallerAndTheWorkersCarryOn) {
  Workers workers(3);
  const auto fail_once = [](std::uint64_t task) { HARROW_CHECK(task != 5); };
  EXPECT_THROW(workers.for_each(9, fail_once), Bug);
  EXPECT_NO_THROW(workers.for_each(4, fail_once));
}

}  // namespace
}  // namespace harrow
