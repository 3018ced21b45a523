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

TEST_F(LatenessTest, NorIfThatLinkOnlyCrawls) {
  for (applied_ = 100; applied_ < 200; ++applied_) {
    const Observation follower{{MemberStatus{.id = {2}, .leader = {1}, .applied = applied_}}};
    lateness_.note({{MemberStatus{.id = {5}, .leader = {1}, .applied = applied_ / 2}}},
                   {pulse('s'), follower, follower, follower}, Seconds(1));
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

class SlowReadsTest : public testing::Test {
 protected:
  // This node's member is 2. Its reads are slow or quick in the order of `reads`, again and again.
  // A letter for each follower, this node's first: prompt, sluggish or silent.
  // Returns the seconds until the leader is blamed, if it is within `most`.
  std::optional<int> blamed_after(std::uint64_t leader, std::string_view reads,
                                  std::string_view followers = "pppp", int most = 1000) {
    std::vector<Observation> others;
    for (std::uint64_t id = 3; const char letter : followers.substr(1)) {
      others.push_back(pulse(id++, leader, letter));
    }
    for (int round = 0; round < most; ++round) {
      const Seconds read(reads[round % reads.size()] == 's' ? 0.5 : 0.02);
      slow_reads_.note(pulse(2, leader, followers[0]), others, read, Seconds(1));
      if (slow_reads_.are_due_to({leader})) return round + 1;
    }
    return std::nullopt;
  }

  static Observation pulse(std::uint64_t id, std::uint64_t leader, char letter) {
    if (letter == 's') return {};
    return {.probe = {MemberStatus{.id = {id}, .leader = {leader}}},
            .took = Seconds(letter == 'g' ? 0.3 : 0.01)};
  }

  SlowReads slow_reads_{3};
};

TEST_F(SlowReadsTest, ALeaderThatHoldsUpEveryOtherReadIsBlamedUntilItMends) {
  EXPECT_EQ(blamed_after(1, "sq", "ppps"), 15);
  EXPECT_FALSE(slow_reads_.are_due_to({7}));
  for (int i = 0; i < 100; ++i) blamed_after(1, "s");
  for (int i = 0; i < 17; ++i) blamed_after(1, "q", "pppp", 1);
  EXPECT_FALSE(slow_reads_.are_due_to({1}));
}

TEST_F(SlowReadsTest, SoInTheEndIsOneThatHoldsUpEveryFourth) {
  EXPECT_EQ(blamed_after(1, "sqqq", "ppps"), 81);
}

TEST_F(SlowReadsTest, SoIsOneThatStallsInBouts) {
  EXPECT_EQ(blamed_after(1, "sssssqqqqqqqqqqqq"), 21);
}

TEST_F(SlowReadsTest, AndOneThatNoLargeProbeReachesThoughReadsAreQuick) {
  const Observation lost{.took = Seconds(1), .should_lead = true};
  for (int round = 0; round < 6; ++round) {
    slow_reads_.note(pulse(2, 1, 'p'), {lost, pulse(3, 1, 'p'), pulse(4, 1, 'p')}, Seconds(0.02),
                     Seconds(1));
  }
  EXPECT_TRUE(slow_reads_.are_due_to({1}));
}

TEST_F(SlowReadsTest, AndOneThatLosesLargePacketsOnlyAtItsPortForPeers) {
  Observation leader = pulse(1, 1, 'p');
  leader.should_lead = leader.lost_echo = true;
  for (int round = 0; round < 6; ++round) {
    slow_reads_.note(pulse(2, 1, 'p'), {leader, pulse(3, 1, 'p'), pulse(4, 1, 'p')}, Seconds(0.02),
                     Seconds(1));
  }
  EXPECT_TRUE(slow_reads_.are_due_to({1}));
}

TEST_F(SlowReadsTest, NoLeaderIsBlamedForRareDelaysOrWhenTheFollowersAreSlowToo) {
  EXPECT_EQ(blamed_after(1, "ssqqqqqqqq"), std::nullopt);
  for (const char* followers : {"gggg", "gppp", "ppgg", "ppss"}) {
    EXPECT_EQ(blamed_after(1, "s", followers), std::nullopt) << followers;
  }
}

TEST_F(SlowReadsTest, EachLeaderThatDoesNoBetterIsGivenTwiceAsLong) {
  EXPECT_EQ(blamed_after(1, "s"), 6);
  EXPECT_EQ(blamed_after(7, "s"), 12);
  EXPECT_EQ(blamed_after(1, "s"), 24);
  EXPECT_EQ(blamed_after(7, "q", "pppp", 20), std::nullopt);
  EXPECT_EQ(blamed_after(7, "s"), 6);
}

TEST_F(SlowReadsTest, AFormerLeaderIsTheLastToBlameItsSuccessor) {
  EXPECT_EQ(blamed_after(2, "q"), std::nullopt);
  EXPECT_EQ(blamed_after(1, "s"), 24);
}

}  // namespace
}  // namespace harrow
