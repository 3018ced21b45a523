#include "node/api/admission_control.h"

#include <gtest/gtest.h>

#include "schedule/tunables.h"

namespace harrow {
namespace {

std::size_t take_all(Permits& permits, const std::string& user, Clock::time_point now = {}) {
  std::size_t taken = 0;
  while (permits.take(Permits::draw({.owner = user}), now)) ++taken;
  return taken;
}

TEST(Permits, AGreedyUserLeavesSomeForOthers) {
  Permits permits;
  EXPECT_EQ(take_all(permits, "mallory"), schedule::kPermits / 2);
  EXPECT_EQ(take_all(permits, "eve"), schedule::kPermits / 4);
  EXPECT_GT(take_all(permits, "alice"), 0);
}

TEST(Permits, ManyUsersShareNoMoreThanThereAreUntilTheyLapse) {
  Permits permits;
  std::size_t taken = 0;
  for (int user = 0; user < 40; ++user) taken += take_all(permits, std::to_string(user));
  EXPECT_EQ(taken, schedule::kPermits);
  EXPECT_GT(take_all(permits, "alice", Clock::time_point{} + std::chrono::minutes{1}), 0);
}

}  // namespace
}  // namespace harrow
