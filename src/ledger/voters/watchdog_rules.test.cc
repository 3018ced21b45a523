#include "ledger/voters/watchdog_rules.h"

#include <gtest/gtest.h>

#include <string_view>

namespace harrow {
namespace {

class LatenessTest : public testing::Test {
 protected:
  // A letter for each member, this node's first: prompt, behind, silent, ended, or on a disk that
  // is slow.
  // Returns whether this node's was ever found useless.
  bool rounds(int count, std::string_view members, Seconds each = Seconds(1)) {
    bool useless = false;
    for (int i = 0; i < count; ++i) {
      applied_ += 10;
      std::vector<Observation> others;
      for (const char letter : members.substr(1)) others.push_back(pulse(letter));
      lateness_.note(pulse(members[0]), others, each);
      useless |= lateness_.useless();
    }
    return useless;
  }

  Observation pulse(char letter) const {
    if (letter == 's' || letter == 'e') return {{.refused = letter == 'e'}};
    return {{.status = MemberStatus{.applied = letter == 'b' ? applied_ - 30 : applied_}},
            Seconds(letter == 'd' ? 0.9 : 0.01)};
  }

  Lateness lateness_{3};
  LogIndex applied_ = 100;
};

TEST_F(LatenessTest, AMemberThatLagsBehindAQuorumIsUselessInTheEnd) {
  EXPECT_FALSE(rounds(5, "bppps"));
  EXPECT_TRUE(rounds(10, "bppps"));
  EXPECT_TRUE(lateness_.dispensable());
  EXPECT_FALSE(rounds(1, "pppps"));
}

TEST_F(LatenessTest, ASlowDiskIsBlamedThoughItsMemberKeepsUp) {
  EXPECT_TRUE(rounds(15, "dpppd"));
}

TEST_F(LatenessTest, NobodyIsBlamedWhenMostAreSlowOrOutOfReach) {
  for (const char* members : {"sssss", "bbbpp", "sspps", "bpbse", "seeee", "ddddd", "dddpp"}) {
    EXPECT_FALSE(rounds(100, members)) << members;
  }
}

// The leader's node may be the one at fault, and then two more may not fail.
TEST_F(LatenessTest, AMemberIsNotBlamedForItsLinkToTheLeader) {
  for (applied_ = 100; applied_ < 200; ++applied_) {
    const Observation follower{{MemberStatus{.id = {2}, .leader = {1}, .applied = applied_}}};
    lateness_.note({{MemberStatus{.id = {5}}}}, {pulse('s'), follower, follower, follower},
                   Seconds(1));
    ASSERT_FALSE(lateness_.useless());
  }
}

TEST_F(LatenessTest, ShortStallsAndOneLongPauseAreForgiven) {
  for (int i = 0; i < 20; ++i) {
    EXPECT_FALSE(rounds(4, "spppp"));
    EXPECT_FALSE(rounds(10, "ppppp"));
  }
  EXPECT_FALSE(rounds(1, "bpppp", Seconds(600)));
}

TEST_F(LatenessTest, AnOccasionalAnswerDoesNotSaveASlowMember) {
  for (int i = 0; i < 20; ++i) {
    rounds(1, "ppppp");
    rounds(2, "spppp");
  }
  EXPECT_TRUE(lateness_.useless());
}

TEST_F(LatenessTest, OneOfThreeThatRunCanBeUselessButIsNotDispensable) {
  EXPECT_TRUE(rounds(15, "sppee"));
  EXPECT_FALSE(lateness_.dispensable());
}

}  // namespace
}  // namespace harrow
