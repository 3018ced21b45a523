#include "base/priority.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/error.h"

namespace harrow {
namespace {

int niceness() {
  return ::getpriority(PRIO_PROCESS, ::gettid());
}

TEST(PriorityTest, AThreadThatHasSteppedBackStillGetsWorkDoneAtTheFirstPriority) {
  const int first = niceness();
  PriorityKeeper keeper;
  std::jthread([&] {
    step_back_to(Priority::kService);
    step_back_to(Priority::kService);
    EXPECT_EQ(niceness(), std::min(first + static_cast<int>(Priority::kService), PRIO_MAX - 1));
    keeper.run([&] { EXPECT_EQ(niceness(), first); });
    EXPECT_THROW(keeper.run([] { throw Unavailable("no room"); }), Unavailable);
  }).join();
  EXPECT_EQ(niceness(), first);
}

}  // namespace
}  // namespace harrow
