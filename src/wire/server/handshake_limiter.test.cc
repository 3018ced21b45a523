#include "wire/server/handshake_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

struct Visitor : HandshakeLimiter::Client {
  void on_admitted() override { inside = true; }
  void on_evicted() override { inside = false; }
  bool inside = false;
};

class HandshakeLimiterTest : public testing::Test {
 protected:
  Visitor& arrive(const std::string& ip) {
    handshakes.arrive(visitors.emplace_back(), ip);
    return visitors.back();
  }

  std::size_t inside_after(Seconds time) {
    now += std::chrono::duration_cast<Clock::duration>(time);
    while (handshakes.admit_one(now)) {
    }
    return std::ranges::count(visitors, true, &Visitor::inside);
  }

  HandshakeLimiter handshakes;
  std::deque<Visitor> visitors;
  Clock::time_point now;
};

TEST_F(HandshakeLimiterTest, AFloodFromOneAddressDelaysNoOther) {
  for (int i = 0; i < 500; ++i) arrive("flood");
  EXPECT_EQ(inside_after(Seconds(0)), kHandshakesPerAddress);
  const Visitor& honest = arrive("other");
  inside_after(Seconds(0));
  EXPECT_TRUE(honest.inside);
}

TEST_F(HandshakeLimiterTest, OnlyThoseWhoStallAreEvictedAndAddressesTakeTurns) {
  for (std::size_t i = 0; i < 500; ++i) arrive(std::to_string(i % 10));
  EXPECT_EQ(inside_after(Seconds(0)), kHandshakes);
  const Visitor& honest = arrive("other");
  EXPECT_EQ(inside_after(kHandshakePatience / 2), kHandshakes);
  EXPECT_TRUE(visitors.front().inside && !honest.inside);
  EXPECT_EQ(inside_after(kHandshakePatience), kHandshakes);
  EXPECT_TRUE(!visitors.front().inside && honest.inside);
}

}  // namespace
}  // namespace harrow::wire
