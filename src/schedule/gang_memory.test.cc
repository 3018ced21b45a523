#include "schedule/gang_memory.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/rest.h"

namespace harrow {
namespace {

TEST(GangMemory, LendsOnlyWhatItsGangDoesNotUse) {
  GangMemory memory(100);
  GangMemory::Hold gang = memory.take(70, {});
  EXPECT_FALSE(memory.borrow(31, 50, {}));
  EXPECT_EQ(memory.borrow(10, 50, {})->bytes, 30);
  gang.reset();
  EXPECT_EQ(memory.borrow(31, 50, {})->bytes, 50);
}

TEST(GangMemory, ALoanGrowsOnlyIntoWhatIsFree) {
  GangMemory memory(100);
  const GangMemory::Hold gang = memory.take(70, {});
  auto loan = memory.borrow(10, 10, {});
  EXPECT_EQ(memory.borrow_more(*loan, 21, 30), 0);
  EXPECT_EQ(memory.borrow_more(*loan, 5, 30), 20);
  EXPECT_EQ(loan->bytes, 30);
}

TEST(GangMemory, AGangThatFitsBesideTheLoanLeavesItAlone) {
  GangMemory memory(100);
  const std::stop_source recall;
  const auto loan = memory.borrow(30, 30, recall);
  EXPECT_TRUE(memory.take(70, {}));
  EXPECT_FALSE(recall.stop_requested());
}

TEST(GangMemory, AGangThatNeedsMoreRecallsTheLoanAndWaitsForItsReturn) {
  for (const Bytes at_first : {70, 71}) {
    GangMemory memory(100);
    const std::stop_source recall;
    auto loan = memory.borrow(30, 30, recall);
    std::atomic<bool> returned = false;
    const std::jthread gang([&] {
      const GangMemory::Hold hold = memory.take(at_first, {});
      EXPECT_TRUE(hold && memory.take_more(71, {}));
      EXPECT_TRUE(returned);
    });
    EXPECT_FALSE(rest(Seconds(60), recall.get_token()));
    returned = true;
    loan.reset();
  }
}

TEST(GangMemory, AStoppedGangLeavesTheLoanInPlace) {
  GangMemory memory(100);
  const auto loan = memory.borrow(50, 50, {});
  std::stop_source dismissed;
  dismissed.request_stop();
  EXPECT_FALSE(memory.take(100, dismissed.get_token()));
  EXPECT_FALSE(memory.has_gang());
  EXPECT_FALSE(memory.borrow(1, 1, {}));
}

}  // namespace
}  // namespace harrow
