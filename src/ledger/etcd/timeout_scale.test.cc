#include "ledger/etcd/timeout_scale.h"

#include <gtest/gtest.h>

#include "ledger/tunables.h"

namespace harrow {
namespace {

TEST(TimeoutScale, GrowsWithEachTimeoutToItsLimitAndFades) {
  TimeoutScale scale;
  const auto now = Clock::now();
  EXPECT_EQ(scale.factor(now), 1);
  for (int i = 0; i < 10; ++i) scale.note_timeout(scale.factor(now), now);
  EXPECT_EQ(scale.factor(now), kMostTimeoutScale);
  EXPECT_EQ(scale.factor(now + std::chrono::minutes(1)), 1);
}

TEST(TimeoutScale, CallsThatTimeOutTogetherCountOnce) {
  TimeoutScale scale;
  const auto now = Clock::now();
  for (int i = 0; i < 10; ++i) scale.note_timeout(1, now);
  EXPECT_EQ(scale.factor(now), kTimeoutScaleGrowth);
}

}  // namespace
}  // namespace harrow
