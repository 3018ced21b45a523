#include "schedule/coordinator/task_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace harrow::schedule {
namespace {

TEST(TaskSet, HoldsWhatWasInsertedInAnyOrderAndEndsAsOneRun) {
  std::vector<std::uint64_t> tasks(200);
  std::iota(tasks.begin(), tasks.end(), 0);
  std::ranges::shuffle(tasks, std::mt19937(1));
  TaskSet set;
  for (std::size_t inserted = 1; inserted <= tasks.size(); ++inserted) {
    set.insert(tasks[inserted - 1]);
    const TaskSet others = set.complement(tasks.size());
    ASSERT_EQ(set.size(), inserted);
    for (std::size_t i = 0; i < tasks.size(); ++i) {
      ASSERT_EQ(set.contains(tasks[i]), i < inserted);
      ASSERT_EQ(others.contains(tasks[i]), i >= inserted);
    }
  }
  EXPECT_EQ(set.runs.size(), 1u);
  EXPECT_EQ(set.take_first(), 0u);
  EXPECT_EQ(set.take_first(), 1u);
}

}  // namespace
}  // namespace harrow::schedule
