#include "ledger/voters/local_member.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "ledger/etcd/member_client.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"

namespace harrow {
namespace {

using Mode = EtcdLaunch::Mode;

TEST(LocalMember, StartsOnlyOnItsLatestBallotAndNeverByItself) {
  const TemporaryFolder folder;
  const Address node = random_loopback_addresses(1)[0];
  Gateway gateway(ledger_credentials("test", node.ip));
  RosterKeeper rosters(folder.path() / "roster");
  const LocalMemberConfig config{folder.path() / "member", node};
  std::optional<LocalMember> local_member(std::in_place, config, gateway, rosters);

  const StartMember found{local_member->report().ballot, Mode::kFound, 0, {{.node = node}}};
  local_member->start(found);
  ASSERT_TRUE(eventually([&] { return local_member->observe().has_value(); }));
  EXPECT_THROW(local_member->start(found), Unavailable);

  local_member->freeze(Ballot{1});
  local_member->freeze(Ballot{2});
  EXPECT_THROW(local_member->start({Ballot{1}, Mode::kResume}), Unavailable);
  local_member->vacate(Ballot{1}, {});

  local_member.emplace(config, gateway, rosters);
  EXPECT_THROW(local_member->start({Ballot{2}, Mode::kResume}), Unavailable);
  EXPECT_EQ(local_member->report().state, VoterReport::State::kStopped);
  EXPECT_TRUE(local_member->report().log);
}

// Either has a log whose zeros were written out, as a copy that was put back has.
TEST(LocalMember, NeitherAnInterruptedTrialNorOneThatHasServedMakesItsFolderACopy) {
  const TemporaryFolder folder;
  const Address node = random_loopback_addresses(1)[0];
  Gateway gateway(ledger_credentials("test", node.ip));
  RosterKeeper rosters(folder.path() / "roster");
  const LocalMemberConfig config{folder.path() / "member", node};
  std::optional<LocalMember> member(std::in_place, config, gateway, rosters);
  const auto serve = [&](const StartMember& order) {
    member->start(order);
    EXPECT_TRUE(eventually([&] { return member->observe().has_value(); }));
    member->freeze(Ballot{1});
  };
  serve({member->report().ballot, Mode::kFound, 0, {{.node = node}}});

  MemberFolder files(config.folder);
  files.begin_trial();
  EXPECT_FALSE(member.emplace(config, gateway, rosters).is_in_copy());

  files.undo_trial();
  files.begin_trial();
  files.end_trial();
  serve({member->report().ballot, Mode::kResume});
  EXPECT_FALSE(member.emplace(config, gateway, rosters).is_in_copy());
}

TEST(LocalMember, RemembersAClaimedEraAndJoinsNoLedgerThatIsSuperseded) {
  const TemporaryFolder folder;
  const Address node = random_loopback_addresses(1)[0];
  Gateway gateway(ledger_credentials("test", node.ip));
  RosterKeeper rosters(folder.path() / "roster");
  const LocalMemberConfig config{folder.path() / "member", node};
  std::optional<LocalMember> member(std::in_place, config, gateway, rosters);
  EXPECT_THROW(member->claim_era({Ballot{1}, 9}), Unavailable);
  member->claim_era({member->report().ballot, 7});
  member.emplace(config, gateway, rosters);
  EXPECT_EQ(member->report().claimed_era, 7);

  rosters.hear({.members = Members(4)});
  const Roster growing{.index = 900, .members = {{.node = node}}};
  EXPECT_THROW(member->start({member->report().ballot, Mode::kJoin, 0, growing.members, growing}),
               Unavailable);
}

// See Z60. A learner serves no read, so its own ledger's roster is the one that it joined with.
TEST(LocalMember, ALearnerIsStoppedOnceItsLedgerIsSuperseded) {
  const TemporaryFolder folder;
  const std::vector<Address> nodes = random_loopback_addresses(2);
  Gateway gateway(ledger_credentials("test", nodes[0].ip));
  RosterKeeper founders_rosters(folder.path() / "first"), rosters(folder.path() / "second");
  LocalMember founder({folder.path() / "founder", nodes[0]}, gateway, founders_rosters);
  founder.start({founder.report().ballot, Mode::kFound, 0, {{.node = nodes[0]}}});
  ASSERT_TRUE(eventually([&] { return founder.observe().has_value(); }));
  const Members members = MemberClient(gateway, nodes[0]).add_learner({.node = nodes[1], .tag = 1});

  Gateway learners_gateway(ledger_credentials("test", nodes[1].ip));
  LocalMember learner({folder.path() / "learner", nodes[1]}, learners_gateway, rosters);
  learner.start({learner.report().ballot, Mode::kJoin, 0, members, Roster{.members = members}});
  ASSERT_TRUE(eventually([&] { return MemberClient(gateway, nodes[1]).probe().status; }));
  learner.observe();
  EXPECT_NE(learner.report().state, VoterReport::State::kStopped);

  rosters.hear({.members = Members(4)});
  learner.observe();
  EXPECT_EQ(learner.report().state, VoterReport::State::kStopped);
}

// Otherwise an etcd that needs longer than that to open its database would be stopped for ever.
TEST(LocalMember, OneThatWasStoppedAsStuckIsGivenLongerNextTime) {
  const TemporaryFolder folder;
  const std::vector<Address> nodes = random_loopback_addresses(2);
  Gateway gateway(ledger_credentials("test", nodes[0].ip));
  RosterKeeper rosters(folder.path() / "roster");
  const Seconds allowance(0.5);
  LocalMember member({folder.path() / "member", nodes[0], true, allowance}, gateway, rosters);
  for (const int times : {1, 2, 4}) {
    const Ballot ballot = member.freeze(Ballot{1}).ballot;
    const auto began = Clock::now();
    member.start({ballot, Mode::kFound, 0, {{.node = nodes[0]}, {.node = nodes[1], .tag = 1}}});
    ASSERT_TRUE(eventually([&] { return member.report().state == VoterReport::State::kStuck; }));
    EXPECT_GE(Clock::now() - began, times * allowance);
  }
}

class UnreadableLogTest : public testing::Test {
 protected:
  static Path with_a_log(const Path& folder) {
    MemberFolder files(folder);
    files.begin_era(0);
    create_empty_log(files.data(), MemberId{7}, 1);
    return folder;
  }

  TemporaryFolder root_;
  const Path folder_ = with_a_log(root_.path() / "member");
  const Address node_ = random_loopback_addresses(1)[0];
  Gateway gateway_{ledger_credentials("test", node_.ip)};
  RosterKeeper rosters_{root_.path() / "roster"};
  LocalMember member_{
      {.folder = folder_, .node = node_, .unreadable_allowance = Seconds(0.1)}, gateway_, rosters_};
  const Path loop_ = etcd_data_in(folder_) / "member" / "wal" / "loop.wal";
};

TEST_F(UnreadableLogTest, ItCountsAsDamagedOnlyAfterAWhileAndOnlyWhileItsReadsFail) {
  std::filesystem::create_symlink(loop_, loop_);
  EXPECT_THROW(member_.report(), Unavailable);
  EXPECT_TRUE(eventually([&] { return member_.report().damaged; }));
  std::filesystem::remove(loop_);
  EXPECT_TRUE(member_.report().log);
}

TEST_F(UnreadableLogTest, ItIsNeverDeleted) {
  const Ballot ballot = member_.report().ballot;
  std::filesystem::create_symlink(loop_, loop_);
  ASSERT_TRUE(eventually([&] { return member_.vacate(ballot, {}), true; }));
  EXPECT_TRUE(std::filesystem::exists(folder_ / "set-aside"));
}

TEST_F(UnreadableLogTest, ALackOfDescriptorsIsNeverBlamedOnTheDisk) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers need a pipe to check a virtual call";
#endif
  rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const bool answered = eventually([&] { return member_.report(), true; }, Seconds(0.3));
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_FALSE(answered);
  EXPECT_TRUE(member_.report().log);
}

}  // namespace
}  // namespace harrow
