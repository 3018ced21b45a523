#include "base/seats/table.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/seats/tunables.h"

namespace harrow::seats {
namespace {

constexpr Tick kStart = 5 * kTerm.count();
const std::vector<unsigned> kCores{0, 1, 2};

// Every core has just been visited.
void fill(Table& table, const std::vector<unsigned>& threads_by_core, Tick time = kStart) {
  for (unsigned core = 0; core < threads_by_core.size(); ++core) {
    table.leave(table.enter(core, time), time);
    for (unsigned i = 0; i < threads_by_core[core]; ++i) table.enter(core, time);
  }
}

TEST(SeatTable, SendsAThreadToTheShortestQueue) {
  Table table;
  fill(table, {4, 2, 1});
  EXPECT_EQ(table.better_core(0, kCores, kStart), 2u);
}

TEST(SeatTable, KeepsAThreadThatWouldOnlySwapPlaces) {
  Table table;
  fill(table, {1, 0, 0});
  EXPECT_FALSE(table.better_core(0, kCores, kStart));
  fill(table, {2, 2, 2});
  EXPECT_FALSE(table.better_core(0, kCores, kStart));
}

TEST(SeatTable, AvoidsACoreThatNoThreadHasVisitedLately) {
  Table table;
  fill(table, {3, 0});
  EXPECT_EQ(table.better_core(0, kCores, kStart + kFreshFor.count()), 1u);
  EXPECT_FALSE(table.better_core(0, kCores, kStart + kFreshFor.count() + 1));
}

TEST(SeatTable, ForgetsAThreadThatNeverLeft) {
  Table table;
  const Entry stopped = table.enter(0, kStart);
  const Tick later = kStart + kTerm.count();
  EXPECT_EQ(table.count(0, later), 0u);

  table.enter(0, later);
  table.leave(stopped, later);
  EXPECT_EQ(table.count(0, later), 1u);
}

TEST(SeatTable, IgnoresCoresThatItHasNoPlaceFor) {
  Table table;
  constexpr unsigned kUnknown = ~0u;
  fill(table, {3});
  table.leave(table.enter(kUnknown, kStart), kStart);
  EXPECT_FALSE(table.better_core(kUnknown, kCores, kStart));
  EXPECT_FALSE(table.better_core(0, std::vector{kUnknown}, kStart));
}

}  // namespace
}  // namespace harrow::seats
