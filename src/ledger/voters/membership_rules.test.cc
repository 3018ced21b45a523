#include "ledger/voters/membership_rules.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <random>

namespace harrow {
namespace {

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

  Move next() const { return next_move(views_, candidates_, 5, decided_); }

  // One letter for each voter, and then for each candidate.
  void place_in(std::string_view racks) {
    for (std::size_t i = 0; i < racks.size(); ++i) {
      const Peer place{.host = std::to_string(i), .rack = {racks[i]}};
      if (i < 5) {
        views_[i].rack = place.rack;
        views_[i].last_place = place;
      } else {
        candidates_.push_back({.node = node(i), .host = place.host, .rack = place.rack});
      }
    }
  }

  static void end(MemberView& view) {
    view.health = Health::kLost;
    view.ended = true;
  }

  void expect_moves(const std::vector<Move>& moves) {
    for (std::size_t i = 0; i < moves.size(); ++i) {
      ASSERT_EQ(next(), moves[i]) << "move " << i;
      make(moves[i]);
    }
  }

  // Makes the move; a learner catches up at once.
  void make(const Move& move) {
    std::erase_if(views_, [&](auto& view) { return view.member.id == move.remove; });
    if (move.add) {
      const Candidate& chosen = *std::ranges::find(candidates_, *move.add, &Candidate::node);
      views_.push_back({{{next_id_++}, *move.add, 0, true}, Health::kSound, chosen.host});
      views_.back().rack = chosen.rack;
    }
    for (MemberView& view : views_) {
      if (view.member.id == move.stop) end(view);
      if (move.hand_over) view.leads = view.member.id == move.hand_over;
      view.member.learner &= view.member.id != move.promote;
      if (move.update && move.update->id == view.member.id) view.member = *move.update;
    }
  }

  std::vector<MemberView> views_;
  std::vector<Candidate> candidates_;
  std::optional<Removal> decided_;
  std::uint64_t next_id_ = 100;
};

TEST_F(MembershipRulesTest, ALostVoterGivesWayToALearnerOnAFreshHostOnceThereIsOne) {
  end(views_[1]);
  EXPECT_EQ(next(), Move{});
  candidates_ = {{node(5), "0"}, {node(6), "fresh"}};
  expect_moves({{.add = node(6)}});
  EXPECT_EQ(next(), Move{.promote = MemberId{100}});
  views_.back().health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
  views_.back().host.clear();
  EXPECT_EQ(next(), Move{.remove = MemberId{100}});
}

TEST_F(MembershipRulesTest, ANodeSucceedsItsOwnMemberOnlyOnceThatHasEnded) {
  views_[1].health = Health::kLost;
  views_[1].silent = true;
  candidates_ = {{node(1), "1"}};
  EXPECT_EQ(next(), Move{});
  views_[1].silent = false;
  views_[1].health = Health::kDiverged;
  candidates_.push_back({node(5), "0"});
  EXPECT_EQ(next(), Move{.add = node(5)});
  candidates_.pop_back();
  expect_moves({{.stop = MemberId{1}}, {.remove = MemberId{1}, .add = node(1)}});
}

TEST_F(MembershipRulesTest, AMemberThatHasEndedGoesBeforeOneThatMayOnlyBeSlow) {
  views_[1].health = Health::kLost;
  views_[1].silent = views_[1].member.bypassed = true;
  end(views_[2]);
  candidates_ = {{node(5), "fresh"}};
  expect_moves({{.add = node(5)}, {.promote = MemberId{100}}, {.remove = MemberId{2}}});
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
  expect_moves({{.promote = MemberId{100}}, {.remove = MemberId{1}}});
}

TEST_F(MembershipRulesTest, ASilentVoterIsBypassedOnlyWhileAnotherJoins) {
  for (const int place : {1, 2}) {
    views_[place].health = Health::kLost;
    views_[place].silent = true;
  }
  EXPECT_EQ(next(), Move{});
  candidates_ = {{node(5), "fresh"}};
  const auto update = [&](int place, bool bypassed) {
    Member member = views_[place].member;
    member.bypassed = bypassed;
    return Move{.update = member};
  };
  const Move restoring = update(2, false);
  expect_moves({update(1, true), update(2, true), {.add = node(5)}});

  views_.back().health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
  views_[2].silent = false;
  EXPECT_EQ(next(), restoring);
  views_[2].silent = true;
  views_.back().health = Health::kSound;
  expect_moves({{.promote = MemberId{100}}, {.remove = MemberId{1}}, restoring});
}

TEST_F(MembershipRulesTest, ASoundVoterLeavesACrowdedHostOnlyWhenNothingElseIsWrong) {
  views_[1].host = "0";
  candidates_ = {{node(5), "fresh"}};
  expect_moves({{.add = node(5)}});
  views_[2].health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{.remove = MemberId{100}});
  views_[2].health = Health::kSound;
  expect_moves({{.promote = MemberId{100}}, {.remove = MemberId{1}}, {}});
}

TEST_F(MembershipRulesTest, VotersThatBeganInOneRackComeToRestWithTwoAtMostInEachOfThree) {
  for (MemberView& view : views_) view.rack = "a";
  for (std::uint16_t i = 5; i < 14; ++i) {
    candidates_.push_back({.node = node(i), .host = std::to_string(i), .rack = {"abc"[i % 3]}});
  }
  for (int moves = 0; next() != Move{}; make(next())) ASSERT_LT(moves++, 9);
  for (const char* rack : {"a", "b", "c"}) {
    EXPECT_LE(std::ranges::count(views_, rack, &MemberView::rack), 2);
  }
}

TEST_F(MembershipRulesTest, ASuccessorDoesNotMakeAThirdVoteInTheRackOfItsPredecessor) {
  place_in("aabbcac");
  views_[1].draining = true;
  EXPECT_EQ(next().add, node(6));
  end(views_[1]);
  views_[1].host = views_[1].rack = "";
  EXPECT_EQ(next().add, node(6));
}

// A known issue: with one node in the third rack, no four or six voters survive each rack's loss.
TEST_F(MembershipRulesTest, ButItDoesIfNoOtherRackHasRoom) {
  place_in("aabbcab");
  views_[1].draining = true;
  make(next());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(next().promote), "promote");
}

TEST_F(MembershipRulesTest, ADrainingLeaderHandsOverAndGoesOnlyOnceItsSuccessorVotes) {
  candidates_ = {{node(5), "5", false, true}, {node(6), "1"}};
  views_[0].draining = true;
  expect_moves({{.hand_over = MemberId{1}},
                {.add = node(6)},
                {.promote = MemberId{100}},
                {.remove = MemberId{0}}});
}

TEST_F(MembershipRulesTest, ARottenVoterGoesOnlyOnceItsSuccessorVotes) {
  candidates_ = {{node(5), "5"}};
  views_[2].rotten = true;
  expect_moves({{.add = node(5)}, {.promote = MemberId{100}}, {.remove = MemberId{2}}, {}});
}

TEST_F(MembershipRulesTest, FiveRottenVotersWithNoNodeToSpareAreReplacedOneAtATime) {
  for (MemberView& view : views_) {
    view.rotten = true;
    candidates_.push_back({view.member.node, view.host});
  }
  for (int moves = 0; moves < 30 && next() != Move{}; ++moves) {
    make(next());
    const auto votes = [](auto& view) { return !view.ended && !view.member.learner; };
    ASSERT_GE(std::ranges::count_if(views_, votes), 4);
  }
  EXPECT_FALSE(needs_repair(views_, 5));
  EXPECT_EQ(std::ranges::count(views_, true, &MemberView::rotten), 0);
}

TEST_F(MembershipRulesTest, NoRottenVoterIsStoppedWhileAnotherIsInDoubt) {
  views_[2].rotten = true;
  views_[3].health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
}

TEST_F(MembershipRulesTest, AMemberWhoseNodeHasFailedIsReplacedThoughItIsSound) {
  candidates_ = {{node(5), "5"}};
  views_[1].host.clear();
  EXPECT_EQ(next(), Move{});
  views_[1].absent = true;
  expect_moves({{.add = node(5)}, {.promote = MemberId{100}}, {.remove = MemberId{1}}});
}

TEST_F(MembershipRulesTest, NobodyCopiesALeaderThatHasDiverged) {
  candidates_ = {{node(5), "5"}};
  views_[0].health = views_[1].health = Health::kDiverged;
  expect_moves({{.hand_over = MemberId{2}}, {.add = node(5)}});
}

TEST_F(MembershipRulesTest, NodesThatHaveFailedToJoinComeLastAndThenInTurn) {
  end(views_[1]);
  candidates_ = {{.node = node(5), .host = "5", .founder = true, .failure = 2},
                 {.node = node(6), .host = "6", .founder = true, .failure = 1},
                 {.node = node(7), .host = "0"}};
  EXPECT_EQ(next(), Move{.add = node(7)});
  candidates_[2].failure = 3;
  EXPECT_EQ(next(), Move{.add = node(6)});
}

TEST_F(MembershipRulesTest, ButOneOfThemTakesARacksThirdVoteIfNoOtherNodeCan) {
  place_in("aaabbac");
  candidates_[1].failure = 1;
  expect_moves({{.add = node(6)}, {.promote = MemberId{100}}, {.remove = MemberId{1}}, {}});
}

// It may have lost its vote for a bad link, which it would bring back.
TEST_F(MembershipRulesTest, AndNoneTakesARacksSecondVote) {
  place_in("aabbcd");
  candidates_[0].failure = 1;
  EXPECT_EQ(next(), Move{});
}

TEST_F(MembershipRulesTest, NoRackKeepsThreeVotesWhileANodeInARackWithUnderTwoCouldTakeOne) {
  const std::vector<MemberView> sound = views_;
  for (unsigned seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    std::string racks(5 + random() % 6, 'a');
    for (char& rack : racks) rack = "aaabbcd"[random() % 7];
    views_ = sound;
    candidates_.clear();
    place_in(racks);
    for (Candidate& each : candidates_) {
      each.failure = random() % 3;
      each.founder = random() % 2;
      each.draining = random() % 5 == 0;
    }
    MemberView& victim = views_[random() % 5];
    if (random() % 4 == 0 && !victim.leads) end(victim);
    victim.draining = random() % 4 == 0;

    for (int moves = 0; next() != Move{}; ++moves) {
      ASSERT_LT(moves, 30) << "the votes go round and round; seed " << seed;
      make(next());
    }
    const auto votes_in = [&](const std::string& rack) {
      return std::ranges::count(views_, rack, &MemberView::rack);
    };
    const auto could_take_one = [&](const Candidate& each) {
      return !each.draining && votes_in(each.rack) < 2 &&
             std::ranges::none_of(views_,
                                  [&](auto& view) { return view.member.node == each.node; });
    };
    for (const MemberView& view : views_) {
      ASSERT_FALSE(votes_in(view.rack) >= 3 && std::ranges::any_of(candidates_, could_take_one))
          << "seed " << seed;
    }
  }
}

TEST_F(MembershipRulesTest, ANodeThatIsBeingDrainedTakesNoTurn) {
  candidates_ = {{.node = node(5), .host = "5", .draining = true},
                 {.node = node(6), .host = "6", .failure = 1}};
  views_[1].draining = true;
  EXPECT_EQ(next(), Move{.add = node(6)});
  views_[1].draining = false;
  views_[1].rotten = true;
  EXPECT_EQ(next(), Move{.add = node(6)});
  candidates_.pop_back();
  views_[1].rotten = false;
  views_[1].draining = true;
  EXPECT_EQ(next(), Move{});
  views_[2].host.clear();
  views_[2].absent = true;
  EXPECT_EQ(next(), Move{});
  end(views_[2]);
  EXPECT_EQ(next(), Move{});
  candidates_.push_back({.node = node(6), .host = "6", .failure = 1});
  expect_moves({{.add = node(6)}, {.promote = MemberId{100}}, {.remove = MemberId{2}}, {}});
}

TEST_F(MembershipRulesTest, ButOneThatStillVotesSucceedsItsOwnMember) {
  candidates_ = {{.node = node(1), .host = "1", .draining = true}};
  views_[1].draining = true;
  end(views_[1]);
  expect_moves({{.remove = MemberId{1}, .add = node(1)}, {.promote = MemberId{100}}, {}});
}

TEST_F(MembershipRulesTest, AndAnyJoinsALedgerThatIsTooSmallToUndoADrain) {
  views_.resize(3);
  candidates_ = {{.node = node(5), .host = "5", .draining = true},
                 {.node = node(6), .host = "6", .draining = true}};
  expect_moves({{.add = node(5)}, {.promote = MemberId{100}}, {}});
}

TEST_F(MembershipRulesTest, NorDoesItTakeTheVoteOfAMemberThatWorksOnANodeThatIsCutOff) {
  candidates_ = {{.node = node(5), .host = "5", .draining = true}};
  views_[1].absent = true;
  EXPECT_EQ(next(), Move{});
  candidates_.push_back({node(6), "6"});
  expect_moves({{.add = node(6)}, {.promote = MemberId{100}}, {.remove = MemberId{1}}, {}});
}

TEST_F(MembershipRulesTest, AManagerThatCannotFinishAJoinHandsOverInTheEnd) {
  end(views_[1]);
  EXPECT_FALSE(has_failed_too_long(views_, Seconds(10)));
  EXPECT_TRUE(has_failed_too_long(views_, Seconds(40)));
  candidates_ = {{node(5), "5"}};
  expect_moves({{.add = node(5)}});
  EXPECT_FALSE(has_failed_too_long(views_, Seconds(40)));
  EXPECT_TRUE(has_failed_too_long(views_, Seconds(600)));
  views_.back().health = Health::kDoubtful;
  EXPECT_FALSE(has_failed_too_long(views_, Seconds(600)));
}

TEST_F(MembershipRulesTest, ARemovalThatMayYetLandIsFinishedBeforeAnyOther) {
  end(views_[1]);
  end(views_[2]);
  candidates_ = {{node(2), "2"}};
  decided_ = {MemberId{1}, true};
  EXPECT_EQ(next(), Move{.remove = MemberId{1}});
  views_[1] = {views_[1].member, Health::kSound, "1"};  // Which only a restart can bring about.
  expect_moves({{.remove = MemberId{2}, .add = node(2)}});

  decided_ = {MemberId{100}};
  EXPECT_EQ(next(), Move{.remove = MemberId{100}});
}

TEST_F(MembershipRulesTest, OnlyAFollowerIsDefragmentedAndOnlyWhileAllAreSound) {
  views_[0].bloated = views_[3].bloated = true;
  EXPECT_EQ(next(), Move{.defragment = MemberId{3}});
  views_[2].health = Health::kDoubtful;
  EXPECT_EQ(next(), Move{});
}

TEST_F(MembershipRulesTest, AReturningNodeFirstLosesItsOwnOldMember) {
  end(views_[1]);
  end(views_[2]);
  candidates_ = {{node(0), "0"}, {node(2), "2"}};
  EXPECT_EQ(next(), (Move{.remove = MemberId{2}, .add = node(2)}));
}

TEST_F(MembershipRulesTest, AVoterThatTheQuorumNeedsIsKeptThoughItDiverges) {
  views_[1].health = views_[2].health = Health::kDoubtful;
  views_[3].health = Health::kDiverged;
  candidates_ = {{node(3), "3"}};
  EXPECT_EQ(next(), Move{});
  candidates_.push_back({node(5), "5"});
  EXPECT_EQ(next(), Move{.add = node(5)});
}

// The manager may be wrong about a silent voter, so each counts as one that still votes.
TEST_F(MembershipRulesTest, AlwaysEndsWithFiveSoundVotersAndNoMoveLowersTheFailuresSurvived) {
  std::mt19937 random(1);
  const auto voters = [&] {
    return std::ranges::count_if(views_, [](auto& view) { return !view.member.learner; });
  };
  const auto failures_survived = [&] {
    return voters() - std::ranges::count(views_, true, &MemberView::ended) - (voters() / 2 + 1);
  };
  for (int trial = 0; trial < 4000; ++trial) {
    candidates_.clear();
    for (std::uint16_t i = 0; i < 8; ++i)
      candidates_.push_back({node(i), std::to_string(random() % 4)});
    for (MemberView& view : views_) view.host = candidates_[view.member.node.port].host;
    for (int faults = 0; faults < 2; ++faults) {
      const bool only_losses = trial >= 2000;
      std::size_t place = random() % 5;
      while (only_losses && views_[place].leads) place = random() % 5;
      MemberView& view = views_[place];
      const int fault = only_losses ? 2 : view.leads ? 0 : random() % 3;
      if (fault == 0) view.draining = candidates_[view.member.node.port].draining = true;
      if (fault == 1) end(view);
      if (fault == 2 && !view.ended) view.health = Health::kLost;
    }
    for (int moves = 0; next() != Move{}; ++moves) {
      ASSERT_LT(moves, 20);
      const auto before = failures_survived();
      make(next());
      ASSERT_THAT(voters(), testing::AnyOf(4, 5, 6));
      ASSERT_GE(failures_survived(), before);
    }
    ASSERT_EQ(views_.size(), 5);
    ASSERT_EQ(voters(), 5);
    ASSERT_EQ(std::ranges::count(views_, Health::kSound, &MemberView::health), 5);
    ASSERT_EQ(std::ranges::count(views_, true, &MemberView::draining), 0);
    ASSERT_FALSE(needs_repair(views_, 5));
  }
}

}  // namespace
}  // namespace harrow
