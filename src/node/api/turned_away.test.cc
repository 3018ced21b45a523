#include "node/api/turned_away.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

TEST(TurnedAway, OnlyThatUsers429IsRepeatedAndOnlyForAMoment) {
  TurnedAway users;
  const Caller greedy{.owner = "greedy"}, careless{.owner = "careless"};
  const Clock::time_point now = Clock::now();
  users.note(greedy, HttpResponse::error(429, "try again"), now);
  users.note(careless, HttpResponse::error(400, "no network"), now);
  EXPECT_EQ(users.again(greedy, now).value().status, 429);
  EXPECT_FALSE(users.again(careless, now));
  EXPECT_FALSE(users.again(greedy, now + std::chrono::minutes{1}));
}

}  // namespace
}  // namespace harrow
