#include "tensor/workers.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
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

// There is room for the stacks of two helpers only.
void start_too_many() {
  constexpr std::size_t kStack = std::size_t{1} << 30;
  pthread_attr_t large;
  pthread_attr_init(&large);
  pthread_attr_setstacksize(&large, kStack);
  pthread_setattr_default_np(&large);
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlim_t most = pages * ::getpagesize() + 5 * kStack / 2;
  const rlimit limit{most, most};
  ::setrlimit(RLIMIT_AS, &limit);
  ::alarm(60);
  try {
    const Workers workers(8);
  } catch (const std::system_error&) {
    std::_Exit(0);
  }
}

TEST(Workers, ThoseThatHaveStartedEndIfTheRestCannot) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(start_too_many(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace harrow
