#include "ledger/etcd/leniency.h"

#include <gtest/gtest.h>

#include "ledger/tunables.h"

namespace harrow {
namespace {

TEST(Leniency, GrowsWithEachTimeoutToItsLimitAndFades) {
  Leniency leniency;
  const auto now = Clock::now();
  EXPECT_EQ(leniency.factor(now), 1);
  for (int i = 0; i < 10; ++i) leniency.note_timeout(leniency.factor(now), now);
  EXPECT_EQ(leniency.factor(now), kMostLeniency);
  EXPECT_EQ(leniency.factor(now + std::chrono::minutes(1)), 1);
}

TEST(Leniency, CallsThatTimeOutTogetherCountOnce) {
  Leniency leniency;
  const auto now = Clock::now();
  for (int i = 0; i < 10; ++i) leniency.note_timeout(1, now);
  EXPECT_EQ(leniency.factor(now), kLeniencyGrowth);
}

}  // namespace
}  // namespace harrow
