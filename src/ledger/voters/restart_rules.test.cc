#include "ledger/voters/restart_rules.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>

namespace harrow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = Restart::Kind;

Address node(std::uint16_t number) {
  return {"10.0.0.1", number};
}

Members voters(const std::vector<std::uint16_t>& numbers) {
  Members members;
  for (const std::uint16_t number : numbers) members.push_back({{number}, node(number)});
  return members;
}

class RestartRulesTest : public testing::Test {
 protected:
  RestartRulesTest() {
    for (std::uint16_t i = 1; i <= 5; ++i) {
      founders_.push_back(node(i));
      at(i) = {.log = LogSummary{{i}, {2, 100U + i}, 90, five_, five_}, .may_found = true};
    }
  }

  VoterReport& at(std::uint16_t number) { return reports_[node(number)]; }
  Restart decide() const { return decide_restart(reports_, founders_); }

  void leave_four_voters() {
    for (auto& [address, report] : reports_) {
      report.log->settled = report.log->latest = voters({2, 3, 4, 5});
    }
  }

  void expect_wait(const std::string& phrase) const {
    EXPECT_EQ(decide().kind, Kind::kWait);
    EXPECT_THAT(decide().reason, HasSubstr(phrase));
  }

  const Members five_ = voters({1, 2, 3, 4, 5});
  std::vector<Address> founders_;
  VoterReports reports_;
};

TEST_F(RestartRulesTest, StartsTheNewestAndNoMoreOfTheOthersThanCannotElectWithoutIt) {
  at(1).log->end = {3, 95};  // A later term beats a longer log.
  EXPECT_EQ(decide().kind, Kind::kResume);
  EXPECT_THAT(decide().starting, ElementsAre(node(1), node(4), node(5)));
  EXPECT_EQ(decide().stopping.size(), 5);
}

// So that no single voter, whose etcd may crash or hear nobody, can hold up the election.
TEST_F(RestartRulesTest, StartsEveryVoterOnceThreeHaveTheNewestLog) {
  EXPECT_EQ(decide().source, node(5));
  EXPECT_THAT(decide().copying, ElementsAre(node(4), node(3), node(2), node(1)));
  at(4).log->end = at(5).log->end;
  EXPECT_EQ(decide().starting.size(), 4);
  at(3).log->end = at(5).log->end;
  EXPECT_EQ(decide().starting.size(), 5);
  EXPECT_THAT(decide().copying, IsEmpty());
}

TEST_F(RestartRulesTest, ALogCountsThoughEtcdHasFailedOnItsDisk) {
  at(1).log->end = {3, 95};
  at(1).damaged = true;
  EXPECT_EQ(decide().source, node(1));
  EXPECT_THAT(decide().starting, ElementsAre(node(1), node(4), node(5)));
}

TEST_F(RestartRulesTest, NeitherALearnerNorALoneLeaderProvesAQuorum) {
  at(6) = {.state = VoterReport::State::kLearning};
  at(1).state = VoterReport::State::kFollowing;
  EXPECT_FALSE(has_quorum(reports_));
  EXPECT_EQ(decide().kind, Kind::kResume);
  at(2).state = at(3).state = VoterReport::State::kFollowing;
  expect_wait("electing");
}

// Three stale disks that believe in five voters could elect a leader without the newest.
TEST_F(RestartRulesTest, OfSixVotersFourStartButOnlyOnceTwoHaveTheNewestLog) {
  const Members six = voters({1, 2, 3, 4, 5, 6});
  at(5).log->settled = at(5).log->latest = six;
  at(4) = at(6) = {};
  EXPECT_EQ(decide().kind, Kind::kResume);
  EXPECT_THAT(decide().starting, IsEmpty());
  at(3).log->end = at(5).log->end;
  EXPECT_THAT(decide().starting, ElementsAre(node(1), node(2), node(3), node(5)));
}

TEST_F(RestartRulesTest, WaitsForOtherNodesIfThoseMightHaveReplacedTheVoters) {
  at(1).roster = {.index = 50, .members = five_, .term = 2};
  for (std::uint16_t i = 1; i <= 8; ++i) at(1).roster->contacts.push_back(node(i));
  EXPECT_EQ(decide().kind, Kind::kResume);
  at(4) = at(5) = {};
  expect_wait("missing: 10.0.0.1:6, 10.0.0.1:7, 10.0.0.1:8");
  at(6).roster = at(1).roster;
  EXPECT_EQ(decide().kind, Kind::kResume);
  // A long tail that never committed does not make up for a term.
  at(6).roster = {.index = 95, .members = voters({6, 7, 8, 9, 10}), .term = 3};
  expect_wait("later entries were written; missing: 10.0.0.1:7");
}

TEST_F(RestartRulesTest, WaitsForThreeOtherNodesIfDisksArePlainlyRolledBack) {
  at(1).roster = {.index = 50, .members = five_, .contacts = {node(6), node(7), node(8)}};
  at(4).log->end.index = at(5).log->end.index = at(4).log->committed = at(5).log->committed = 80;
  EXPECT_EQ(decide().kind, Kind::kResume);
  at(3).log->end.index = at(3).log->committed = 80;
  expect_wait("waits for more nodes");
}

TEST_F(RestartRulesTest, NodesThatKnowNoBetterDoNotSpeakForThoseThatAreSilent) {
  at(1).roster = {.index = 50, .members = five_};
  for (std::uint16_t i = 1; i <= 13; ++i) at(1).roster->contacts.push_back(node(i));
  at(11).roster = at(12).roster = at(13).roster = at(1).roster;
  expect_wait("missing: 10.0.0.1:6, 10.0.0.1:7, 10.0.0.1:8, 10.0.0.1:9, 10.0.0.1:10;");
}

TEST_F(RestartRulesTest, ThreeSilentNodesAreWaitedForAWhileOrIfAnyDiskIsLostForGood) {
  at(1).roster = {.index = 50, .members = five_, .contacts = {node(6), node(7), node(8)}};
  EXPECT_EQ(decide().kind, Kind::kResume);
  EXPECT_GT(decide().grace, Seconds::zero());
  at(5) = {};
  expect_wait("waits for more nodes");
  at(6).roster = at(1).roster;
  EXPECT_EQ(decide().kind, Kind::kResume);
  EXPECT_EQ(decide().grace, Seconds::zero());
}

TEST_F(RestartRulesTest, ANodeAtANewAddressAnswersForItsOldOne) {
  at(1).roster = {.index = 50, .members = five_};
  for (std::uint16_t i = 6; i <= 10; ++i) {
    at(1).roster->contacts.push_back(node(i));
    at(i + 10).roster = at(1).roster;
  }
  expect_wait("waits for more nodes");
  for (std::uint16_t i = 6; i <= 10; ++i) at(i + 10).moved_from = node(i);
  EXPECT_EQ(decide().kind, Kind::kResume);
  EXPECT_EQ(decide().grace, Seconds::zero());
}

TEST_F(RestartRulesTest, ACopiedLogIsReadButNeverStarted) {
  at(4).copied = at(5).copied = true;
  EXPECT_EQ(decide().source, node(5));
  EXPECT_THAT(decide().copying, ElementsAre(node(3), node(2), node(1)));
  for (std::uint16_t i = 1; i <= 3; ++i) at(i).log->end = at(5).log->end;
  EXPECT_THAT(decide().starting, ElementsAre(node(1), node(2), node(3)));
}

// Voters 1 and 2 died, and the others were replaced later, and restored.
TEST_F(RestartRulesTest, RetiredVotersInCopiedFoldersWaitForSuccessorsThatTheyNeverHeardOf) {
  at(1).roster = {.index = 50, .members = five_, .contacts = founders_};
  at(3).copied = at(4).copied = at(5).copied = true;
  expect_wait("the folders of 3 of the ledger's 5 voters are copies");
  at(3) = at(4) = {};
  expect_wait("harrow recover");
}

TEST_F(RestartRulesTest, ACopiedLogThatNeverHadFourVotersWaitsForTheOperator) {
  const Members alone = voters({1});
  reports_ = {{node(1), {.log = LogSummary{{1}, {2, 50}, 50, alone, alone}, .copied = true}}};
  at(1).roster = {.index = 40, .members = alone, .contacts = {node(1)}};
  expect_wait("are copies");
}

TEST_F(RestartRulesTest, CopiesStartOnlyIfEveryNodeThatTheyKnowAnswersAndIsACopy) {
  for (auto& [address, report] : reports_) report.copied = true;
  at(1).roster = {.index = 50, .members = five_, .contacts = {node(6)}, .others = {node(7)}};
  expect_wait("whole cluster was copied, start 10.0.0.1:6, 10.0.0.1:7;");
  at(6).copied = true;
  expect_wait("whole cluster was copied, start 10.0.0.1:7;");
  at(7).roster = at(1).roster;
  expect_wait("put the originals back");
  at(7).copied = true;
  EXPECT_THAT(decide().starting, ElementsAre(node(3), node(4), node(5)));
  EXPECT_TRUE(decide().whole_copy);
  EXPECT_GT(decide().grace, Seconds{});
}

// A known issue, of block snapshots. Voters 6 to 10 have taken over, and are off. These reports are
// also those of a cluster of five after a plain power cut, which must restart.
TEST_F(RestartRulesTest, RetiredVotersDoNotWaitForSuccessorsThatTheyNeverHeardOf) {
  at(1).roster = {.index = 50, .members = five_, .contacts = founders_};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decide().kind, Kind::kWait), "Kind::kWait");
}

// Likewise: these are also the reports of a cluster of eight, three of whose nodes are late.
TEST_F(RestartRulesTest, NorForGoodForFewerThanFiveIfNoDiskShowsALoss) {
  at(1).roster = {.index = 50, .members = five_, .contacts = {node(6), node(7), node(8)}};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decide().kind, Kind::kWait), "Kind::kWait");
}

TEST_F(RestartRulesTest, OfFourVotersWithTwoBadDisksOneWhoseLogIsGoneBeginsAnEmptyOne) {
  leave_four_voters();
  at(2).damaged = true;
  at(3) = {};
  EXPECT_EQ(decide().renewing, five_[2]);
  EXPECT_FALSE(decide().closing);
  EXPECT_THAT(decide().starting, IsEmpty());
  at(3).log = {.owner = {3}};
  at(4).log->end = at(5).log->end;
  EXPECT_THAT(decide().starting, ElementsAre(node(2), node(3), node(4), node(5)));
  at(3) = at(4) = {};
  expect_wait("usable disk");
}

// These reports are also those of two sound disks whose etcd was just killed.
TEST_F(RestartRulesTest, ALogBesideADatabaseThatEtcdCannotOpenGoesOnlyOnceThreeOthersHaveAll) {
  leave_four_voters();
  at(2).damaged = at(3).damaged = true;
  EXPECT_THAT(decide().copying, ElementsAre(node(4), node(3)));
  at(4).log->end = at(5).log->end;
  EXPECT_FALSE(decide().renewing);
  at(3).log->end = at(5).log->end;
  EXPECT_EQ(decide().renewing, five_[1]);
}

// Half way through the log of a ledger that has grown, it would be a quorum with fewer others.
TEST_F(RestartRulesTest, AnEmptyLogStartsOnlyWhereItCannotWinInAnyEarlierSetOfVoters) {
  at(1).log = {.owner = {1}};
  at(3).log->end = at(4).log->end = at(5).log->end;
  EXPECT_EQ(decide().starting.size(), 5);
  founders_.resize(3);
  EXPECT_THAT(decide().starting, ElementsAre(node(2), node(3), node(4), node(5)));
  at(2).log->end = at(5).log->end;
  EXPECT_EQ(decide().starting.size(), 5);
  founders_.resize(1);
  EXPECT_THAT(decide().copying, ElementsAre(node(1)));
}

TEST_F(RestartRulesTest, DisksAtOtherAddressesAreNamedAndNotStarted) {
  std::swap(at(1), at(2));
  std::swap(at(3), at(4));
  expect_wait("the node at 10.0.0.1:1 has the disk of the ledger's voter at 10.0.0.1:2");
}

TEST_F(RestartRulesTest, ALogIsDeletedOnlyForALedgerThatHasHadItsMemberAndRemovedIt) {
  const Roster later{.era = 1, .members = voters({2, 3, 4, 5, 6})};
  EXPECT_EQ(disposal_of(at(1).log, 1, later, true), Disposal::kDelete);
  EXPECT_EQ(disposal_of(at(1).log, 1, later, false), Disposal::kKeep);
  EXPECT_EQ(disposal_of(at(2).log, 1, later, true), Disposal::kKeep);
  EXPECT_EQ(disposal_of(at(1).log, 2, later, true), Disposal::kKeep);
  EXPECT_EQ(disposal_of(at(1).log, 0, later, true), Disposal::kSetAside);
  EXPECT_EQ(disposal_of(std::nullopt, 0, later, false), Disposal::kSetAside);
}

TEST_F(RestartRulesTest, ARecoveryTriesLastTheDiskThatHasFailedItButTakesItsEntries) {
  at(5).failed_recovery = true;
  EXPECT_THAT(survivors(reports_), ElementsAre(node(4), node(3), node(2), node(1), node(5)));
  EXPECT_EQ(source_for(node(4), reports_), node(5));
}

TEST_F(RestartRulesTest, AMemberThatHungIsStartedOnlyIfItIsNeeded) {
  at(4).hung = at(5).hung = true;
  EXPECT_THAT(decide().starting, ElementsAre(node(2), node(3), node(5)));
  at(3).log->end = at(5).log->end;
  EXPECT_THAT(decide().starting, ElementsAre(node(1), node(2), node(3)));
  at(1) = at(2) = {};
  EXPECT_THAT(decide().starting, ElementsAre(node(3), node(4), node(5)));
}

TEST_F(RestartRulesTest, WaitsForEveryVoterEvenWhenTwoNeverStopped) {
  at(1).state = at(2).state = VoterReport::State::kElecting;
  EXPECT_EQ(decide().stopping.size(), 5);
  reports_.erase(node(3));
  expect_wait("missing: 10.0.0.1:3");
}

TEST_F(RestartRulesTest, LeavesAQuorumAloneUntilItIsStuck) {
  at(1).state = at(2).state = at(3).state = VoterReport::State::kElecting;
  expect_wait("electing");
  at(1).state = VoterReport::State::kStuck;
  EXPECT_EQ(decide().kind, Kind::kResume);
  at(1).state = VoterReport::State::kServing;
  expect_wait("has a leader");
}

TEST_F(RestartRulesTest, NeverStartsADiskThatIsEmptyDamagedOrAnEarlierMembers) {
  at(5) = {.damaged = true};
  at(4).log->owner = {44};
  at(4).log->end = {2, 50};
  EXPECT_THAT(decide().starting, ElementsAre(node(1), node(2), node(3)));
  at(3) = {};
  expect_wait("only 2 of the ledger's 5 voters");
}

TEST_F(RestartRulesTest, FoundsOnlyWhenAllFoundersAnswerAndNoneRemembers) {
  for (auto& [address, report] : reports_) report.log.reset();
  at(1).log = {{1}, {1, 5}, 5, five_, five_};  // An earlier founding that never had a leader.
  EXPECT_EQ(decide().kind, Kind::kFound);
  at(2).damaged = true;
  EXPECT_EQ(decide().kind, Kind::kWait);
  at(2) = {.may_found = true, .roster = Roster{.index = 900, .members = voters({6, 7, 8, 9, 10})}};
  EXPECT_EQ(decide().kind, Kind::kWait);
  at(2) = {};
  expect_wait("--rejoin");
  reports_.erase(node(2));
  expect_wait("missing: 10.0.0.1:2");
}

TEST_F(RestartRulesTest, ARemovalInFlightNeedsTheLeavingVoterUntilItIsKnownCommitted) {
  at(5).log->latest = voters({2, 3, 4, 5});
  at(5).log->last_change = 101;
  reports_.erase(node(1));
  expect_wait("missing: 10.0.0.1:1");
  at(2).log->committed = 101;
  EXPECT_THAT(decide().starting, ElementsAre(node(3), node(4), node(5)));
}

TEST_F(RestartRulesTest, AVoterWhosePromotionIsInFlightIsHeardButNotCountedOn) {
  at(5).log->settled[3].learner = true;
  at(5).log->last_change = 101;
  EXPECT_EQ(decide().stopping.size(), 5);
  EXPECT_THAT(decide().starting, IsEmpty());
  at(4).log = at(5).log;
  at(4).log->owner = {4};
  EXPECT_THAT(decide().starting, ElementsAre(node(2), node(3), node(4), node(5)));
  at(1) = at(2) = {};
  EXPECT_THAT(decide().starting, IsEmpty());
  ASSERT_TRUE(decide().closing);
  EXPECT_FALSE(decide().closing->updates);
}

TEST_F(RestartRulesTest, TheNewestLogNamesTheVotersWhateverStaleDisksBelieve) {
  const Members later = voters({3, 4, 5, 6, 7});
  at(5).log = {{5}, {3, 200}, 200, later, later};
  EXPECT_TRUE(members_mentioned(reports_).contains(node(7)));
  expect_wait("missing: 10.0.0.1:6, 10.0.0.1:7");
}

TEST_F(RestartRulesTest, RetiredVotersKeepStaleDisksFromRevivingAnOldLedger) {
  at(1) = at(2) = {.roster = Roster{.index = 900, .members = voters({6, 7, 8, 9, 10})}};
  expect_wait("later entries were written");
}

TEST_F(RestartRulesTest, LogsFromBeforeAForcedRecoveryDoNotCount) {
  at(1) = {.era = 1, .log = LogSummary{{1}, {2, 50}, 50, voters({1}), voters({1})}};
  EXPECT_THAT(decide().starting, ElementsAre(node(1)));
  EXPECT_EQ(decide().era, 1);
}

TEST_F(RestartRulesTest, ARecoveryTakesALaterEraThanAnyThatWasClaimedWhateverTheClockSays) {
  const auto year = [](int number) {
    return std::chrono::sys_days(std::chrono::year(number) / 1 / 1);
  };
  at(2).claimed_era = next_era(reports_, year(2030));
  EXPECT_EQ(newest_era(reports_), 0);
  for (const int number : {1960, 2020, 2030, 2040, 2200}) {
    EXPECT_GT(next_era(reports_, year(number)), at(2).claimed_era);
  }
  // None of these nodes took part in the first recovery.
  const Era first = std::exchange(at(2).claimed_era, 0);
  EXPECT_GT(next_era(reports_, year(2030) + std::chrono::seconds(1)), first);
}

// A known issue. No node took part in both, so nothing but the clocks can order them.
TEST_F(RestartRulesTest, ButNotIfTwoRecoveriesShareNoNodeAndTheClockHasGoneBack) {
  const auto now = std::chrono::system_clock::from_time_t(1'900'000'000);
  const Era first = next_era(reports_, now);
  const Era second = next_era(reports_, now - std::chrono::hours(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(second, first), "first");
}

// It was restored from a backup, and has restarted alone and written in a later term.
TEST_F(RestartRulesTest, ALogFromBeforeTheLedgerGrewIsNeitherStartedNorCopiedNorRecovered) {
  for (const Members& few : {voters({1}), voters({1, 2}), voters({1, 2, 3})}) {
    at(1) = {.log = LogSummary{{1}, {7, 500}, 500, few, few},
             .roster = Roster{.index = 400, .members = few, .term = 7}};
    at(3).roster = {.index = 50, .members = five_, .term = 2};
    EXPECT_EQ(decide().source, node(5));
    EXPECT_EQ(decide().marks.committed, 90);
    EXPECT_THAT(decide().starting, ElementsAre(node(3), node(4), node(5)));
    EXPECT_THAT(survivors(reports_), ElementsAre(node(5), node(4), node(3), node(2)));
    EXPECT_EQ(source_for(node(2), reports_), node(5));
  }
  for (std::uint16_t i = 2; i <= 5; ++i) at(i).log.reset();
  EXPECT_EQ(decide().kind, Kind::kWait);
  EXPECT_THAT(survivors(reports_), ElementsAre(node(1)));
}

TEST_F(RestartRulesTest, ALoneFounderGivesRunningNodesTimeToCallIt) {
  reports_ = {{node(1), {.log = LogSummary{{1}, {2, 50}, 50, voters({1}), voters({1})}}}};
  EXPECT_GT(decide().grace, Seconds(15));
}

TEST_F(RestartRulesTest, ARecoveredVoterThatIsAloneGivesOtherNodesTimeToBoot) {
  at(1) = {.era = 1, .log = LogSummary{{1}, {2, 50}, 50, voters({1}), voters({1})}};
  EXPECT_EQ(decide().grace, Seconds::zero());
  reports_ = {{node(1), at(1)}};
  EXPECT_GT(decide().grace, Seconds::zero());
}

// A known issue. Its disk is from a block snapshot, and the nodes that it grew to are off. This is
// also the report of a cluster of one after a plain power cut.
TEST_F(RestartRulesTest, ButItDoesNotWaitForGoodForNodesThatItNeverHeardOf) {
  reports_ = {{node(1), {.log = LogSummary{{1}, {2, 50}, 50, voters({1}), voters({1})}}}};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decide().kind, Kind::kWait), "Kind::kWait");
}

TEST_F(RestartRulesTest, WhicheverTwoDisksAreSpoiltEveryAcknowledgedWriteIsKept) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 10000; ++trial) {
    std::vector<LogIndex> ends;
    for (std::uint16_t i = 1; i <= 5; ++i) {
      ends.push_back(6 + random() % 8);
      at(i) = {.log = LogSummary{{i}, {2, ends.back()}, 5, five_, five_}};
    }
    std::ranges::sort(ends);
    for (int spoilt = 0; spoilt < 2; ++spoilt) {
      VoterReport& report = at(1 + random() % 5);
      if (report.log) report.log->end.index -= random() % (report.log->end.index - 5);
      if (random() % 3 == 0) report = {.damaged = random() % 2 == 0};
    }
    const Restart restart = decide();
    ASSERT_GE(restart.starting.size(), 3);
    const auto lacks_a_write = [&](const Address& started) {
      return reports_[started].log->end.index < ends[2];
    };
    EXPECT_LT(std::ranges::count_if(restart.starting, lacks_a_write), 3);
  }
}

TEST(JoinedInVain, OnlyIfAGrownLedgerDoesNotKnowALearnerOfOneThatHadNotGrown) {
  const auto at = [](int id) { return Address{"127.0.0.1", static_cast<std::uint16_t>(id)}; };
  const auto roster = [&](std::vector<int> ids) {
    Roster made;
    for (const int id : ids) made.members.push_back({.id = MemberId(id), .node = at(id % 10)});
    return made;
  };
  const Roster joined = roster({1, 2});
  EXPECT_TRUE(joined_in_vain(at(2), joined, roster({1, 3, 4, 5})));
  EXPECT_TRUE(joined_in_vain(at(2), joined, roster({1, 12, 4, 5})));  // Another id at its address.
  EXPECT_FALSE(joined_in_vain(at(2), joined, roster({1, 2, 4, 5})));
  EXPECT_FALSE(joined_in_vain(at(2), joined, roster({1})));
  EXPECT_FALSE(joined_in_vain(at(2), roster({1, 2, 3, 4, 5}), roster({1, 3, 4, 5})));
}

}  // namespace
}  // namespace harrow
