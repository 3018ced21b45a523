#include "schedule/gang_memory.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/rest.h"

namespace harrow {
namespace {

TEST(GangMemory, IsNotLentWhileAGangHasIt) {
  GangMemory memory;
  GangMemory::Hold gang = memory.take({});
  EXPECT_FALSE(memory.borrow({}));
  gang.reset();
  EXPECT_TRUE(memory.borrow({}));
}

TEST(GangMemory, AGangRecallsItAndWaitsForItsReturn) {
  GangMemory memory;
  const std::stop_source recall;
  GangMemory::Hold loan = memory.borrow(recall);
  std::atomic<bool> returned = false;
  const std::jthread gang([&] {
    EXPECT_TRUE(memory.take({}));
    EXPECT_TRUE(returned);
  });
  EXPECT_FALSE(rest(Seconds(60), recall.get_token()));
  returned = true;
  loan.reset();
}

TEST(GangMemory, AStoppedGangLeavesTheLoanInPlace) {
  GangMemory memory;
  const GangMemory::Hold loan = memory.borrow({});
  std::stop_source dismissed;
  dismissed.request_stop();
  EXPECT_FALSE(memory.take(dismissed.get_token()));
  EXPECT_FALSE(memory.borrow({}));
}

}  // namespace
}  // namespace harrow
