#include "ledger/voters/membership_rules.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace harrow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Address node(std::uint16_t number) {
  return {"10.0.0.1", number};
}

class MembershipRulesTest : public testing::Test {
 protected:
  MembershipRulesTest() {
    for (std::uint16_t i = 0; i < 5; ++i) {
      views_.push_back({{{i}, node(i)}, Health::kSound, std::to_string(i), i == 0});
    }
  }

  Move next() const { return next_move(views_, candidates_, 5); }

  // Makes the move; a learner catches up at once.
  void make(const Move& move) {
    std::erase_if(views_, [&](auto& view) { return view.member.id == move.remove; });
    if (move.add) {
      const std::string host = std::ranges::find(candidates_, *move.add, &Candidate::node)->host;
      views_.push_back({{{next_id_++}, *move.add, 0, true}, Health::kSound, host});
    }
    for (MemberView& view : views_) {
      view.member.learner &= view.member.id != move.promote;
      if (move.update && move.update->id == view.member.id) view.member = *move.update;
    }
  }

  std::vector<MemberView> views_;
  std::vector<Candidate> candidates_;
  std::uint64_t next_id_ = 100;
};

TEST_F(MembershipRulesTest, ALostVoterGivesWayToALearnerOnAFreshHostOnceThereIsOne) {
  views_[1].health = Health::kLost;
  EXPECT_EQ(next(), Move{});
  candidates_ = {{node(5), "0"}, {node(6), "fresh"}};
  EXPECT_EQ(next(), (Move{.remove = MemberId{1}, .add = node(6)}));
  make(next());
  EXPECT_EQ(next(), Move{.promote = MemberId{100}});
  views_.back().health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
  views_.back().host.clear();
  EXPECT_EQ(next(), Move{.remove = MemberId{100}});
}

TEST_F(MembershipRulesTest, TheNodeOfAHungMemberIsTheLastChoiceToSucceedIt) {
  views_[1].health = Health::kLost;
  views_[1].silent = true;
  candidates_ = {{node(1), "1"}};
  EXPECT_EQ(next(), (Move{.remove = MemberId{1}, .add = node(1)}));
  candidates_.push_back({node(5), "0"});
  EXPECT_EQ(next(), (Move{.remove = MemberId{1}, .add = node(5)}));
}

TEST_F(MembershipRulesTest, AMemberThatHasEndedGoesBeforeOneThatMayOnlyBeSlow) {
  views_[1].health = views_[2].health = Health::kLost;
  views_[1].silent = views_[1].member.bypassed = true;
  candidates_ = {{node(5), "fresh"}};
  EXPECT_EQ(next(), (Move{.remove = MemberId{2}, .add = node(5)}));
}

TEST_F(MembershipRulesTest, AVoterThatWasOnlySilentKeepsItsPlace) {
  candidates_ = {{node(5), "fresh"}};
  views_[1].health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
  // As when a learner was added for a reason that has passed.
  make({.add = node(5)});
  views_[1].health = Health::kSound;
  EXPECT_EQ(next(), Move{.remove = MemberId{100}});
  views_[1].health = Health::kLost;
  EXPECT_EQ(next(), (Move{.remove = MemberId{1}, .promote = MemberId{100}}));
}

TEST_F(MembershipRulesTest, ASilentVoterIsBypassedOnlyWhileAnotherJoins) {
  for (const int place : {1, 2}) {
    views_[place].health = Health::kLost;
    views_[place].silent = true;
  }
  EXPECT_EQ(next(), Move{});
  candidates_ = {{node(5), "fresh"}};
  const Move restoring{.update = views_[2].member};
  Move bypassing = restoring;
  bypassing.update->bypassed = true;
  ASSERT_EQ(next(), bypassing);
  make(bypassing);
  ASSERT_EQ(next(), (Move{.remove = MemberId{1}, .add = node(5)}));
  make(next());

  views_.back().health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
  views_[1].silent = false;
  EXPECT_EQ(next(), restoring);
  views_[1].silent = true;
  views_.back().health = Health::kSound;
  ASSERT_EQ(next(), Move{.promote = MemberId{100}});
  make(next());
  EXPECT_EQ(next(), restoring);
}

TEST_F(MembershipRulesTest, ASoundVoterLeavesACrowdedHostOnlyWhenNothingElseIsWrong) {
  views_[1].host = "0";
  candidates_ = {{node(5), "fresh"}};
  EXPECT_EQ(next(), Move{.add = node(5)});
  make(next());
  EXPECT_EQ(next(), (Move{.remove = MemberId{1}, .promote = MemberId{100}}));
  views_[2].health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{.remove = MemberId{100}});
}

TEST_F(MembershipRulesTest, ADrainingLeaderHandsOverAndGoesOnlyOnceItsSuccessorHasCaughtUp) {
  candidates_ = {{node(5), "5", false, true}, {node(6), "1"}};
  views_[0].draining = true;
  EXPECT_EQ(next(), Move{.hand_over = MemberId{1}});
  std::swap(views_[0].leads, views_[1].leads);
  EXPECT_EQ(next(), Move{.add = node(6)});
  make(next());
  EXPECT_EQ(next(), (Move{.remove = MemberId{0}, .promote = MemberId{100}}));
}

TEST_F(MembershipRulesTest, OnlyAFollowerIsDefragmentedAndOnlyWhileAllAreSound) {
  views_[0].bloated = views_[3].bloated = true;
  EXPECT_EQ(next(), Move{.defragment = MemberId{3}});
  views_[2].health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
}

TEST_F(MembershipRulesTest, AReturningNodeFirstLosesItsOwnOldMember) {
  views_[1].health = views_[2].health = Health::kLost;
  candidates_ = {{node(0), "0"}, {node(2), "2"}};
  EXPECT_EQ(next(), (Move{.remove = MemberId{2}, .add = node(2)}));
}

TEST_F(MembershipRulesTest, AVoterThatTheQuorumNeedsIsKeptThoughItDiverges) {
  views_[1].health = views_[2].health = Health::kDoubtful;
  views_[3].health = Health::kDiverged;
  candidates_ = {{node(3), "3"}, {node(5), "5"}};
  EXPECT_EQ(next(), Move{});
}

TEST_F(MembershipRulesTest, AlwaysEndsWithFiveSoundVotersAndNeverHasFewerThanFour) {
  std::mt19937 random(1);
  const auto votes = [](const MemberView& view) { return !view.member.learner; };
  for (int trial = 0; trial < 2000; ++trial) {
    candidates_.clear();
    for (std::uint16_t i = 0; i < 8; ++i)
      candidates_.push_back({node(i), std::to_string(random() % 4)});
    for (MemberView& view : views_) view.host = candidates_[view.member.node.port].host;
    for (int lost = 0; lost < 2; ++lost) views_[1 + random() % 4].health = Health::kLost;
    for (int moves = 0; next() != Move{}; ++moves) {
      ASSERT_LT(moves, 20);
      make(next());
      ASSERT_THAT(std::ranges::count_if(views_, votes), testing::AnyOf(4, 5));
    }
    ASSERT_EQ(std::ranges::count(views_, Health::kSound, &MemberView::health), 5);
  }
}

TEST(Dissenters, AreThoseWhoDifferFromAMajorityOnTheSameHistory) {
  EXPECT_THAT(dissenters({{{1}, {0, 7}}, {{2}, {0, 8}}, {{3}, {0, 7}}}), ElementsAre(MemberId{2}));
  EXPECT_THAT(dissenters({{{1}, {0, 7}}, {{2}, {5, 8}}, {{3}, {0, 7}}}), IsEmpty());
  EXPECT_THAT(dissenters({{{1}, {0, 7}}, {{2}, {0, 8}}}), IsEmpty());
}

}  // namespace
}  // namespace harrow
