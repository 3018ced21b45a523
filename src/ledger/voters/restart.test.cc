// Restarts and recoveries of real nodes and real etcd members, under a load of writes.
#include "ledger/voters/restart.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <fstream>
#include <list>

#include "base/rest.h"
#include "ledger/etcd/member_client.h"
#include "ledger/etcd/protobuf.h"
#include "ledger/nodes/membership.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/slow_disk.h"
#include "ledger/testing/test_cluster.h"
#include "ledger/testing/writers.h"
#include "ledger/voters/local_member.h"
#include "ledger/voters/recovery.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;

using testing::HasSubstr;
using testing::IsEmpty;
using Nodes = TestCluster::Nodes;

class RestartTest : public testing::Test {
 protected:
  // The last `later` nodes are not started.
  void found(std::size_t nodes, std::size_t later = 0) {
    cluster_.emplace(std::vector<std::string>(nodes, "host"));
    for (std::size_t node = 0; node + later < nodes; ++node) cluster_->start({node});
    voters_ = cluster_->settle();
    writers_.emplace(cluster_->ledger());
    ASSERT_TRUE(writers_->progress());
  }

  void TearDown() override {
    if (writers_ && !HasFailure()) {
      EXPECT_TRUE(writers_->progress());
      EXPECT_THAT(writers_->broken_promises(), IsEmpty());
    }
    if (HasFailure()) fmt::print("{}", cluster_->logs());
  }

  MemberClient member(std::size_t node) { return {gateway_, cluster_->address(node)}; }
  Roster roster() { return decode<Roster>(cluster_->ledger().get(kRosterKey)->value); }
  Path database(std::size_t node) { return cluster_->etcd_data(node) / "member/snap/db"; }
  void ruin_database(std::size_t node) {
    std::fstream(database(node)) << std::string(64 * KiB, 'x');
  }

  void put(const std::string& key, const std::string& value) {
    ASSERT_TRUE(eventually([&] {
      return cluster_->ledger().commit({.puts = {{key, value}}}).committed();
    }));
  }

  void expect_holds(const std::string& key, const std::string& value) {
    EXPECT_TRUE(
        eventually([&] { return cluster_->ledger().get(key).value_or(Entry{}).value == value; }));
  }

  bool comes_to_say(std::size_t node, const std::string& phrase) {
    return eventually([&] { return cluster_->diagnosis(node).find(phrase) != std::string::npos; });
  }

  // Does the manager's work while the voters' nodes are paused, so that nothing follows from it.
  MemberId add_learner(std::size_t node) {
    Roster known = roster();
    for (const std::size_t voter : voters_) cluster_->signal_node_alone(voter, SIGSTOP);
    const Address& address = cluster_->address(node);
    EXPECT_TRUE(eventually([&] {
      if (!find_member(member(voters_[0]).members(), address)) {
        member(voters_[0]).add_learner({.node = address, .tag = 1});
      }
      // A joining etcd asks any member who it is.
      return std::ranges::all_of(voters_,
                                 [&](auto voter) { return member(voter).members().size() == 6; });
    }));
    known.members = member(voters_[0]).members();
    call(client_, address,
         StartMember{cluster_->report(node).ballot, EtcdLaunch::Mode::kJoin, 0, known.members,
                     known},
         {kDiskOrderTimeout});
    EXPECT_TRUE(
        eventually([&] { return cluster_->report(node).state == VoterReport::State::kLearning; }));
    return find_member(known.members, address)->id;
  }

  MemberId add_sixth_voter() {
    const MemberId learner = add_learner(5);
    EXPECT_TRUE(eventually([&] {
      if (find_member(member(voters_[0]).members(), learner)->learner)
        member(voters_[0]).promote(learner);
      return true;
    }));
    return learner;
  }

  // As while the fifth succeeds its own member. The second voter may be bypassed.
  void cut_power_of_four_voters(bool bypassing = false) {
    found(5);
    for (const std::size_t voter : voters_) cluster_->signal_node_alone(voter, SIGSTOP);
    MemberClient leader = member(voters_[0]);
    ASSERT_TRUE(eventually([&] {
      const Members members = leader.members();
      if (const Member* left = find_member(members, cluster_->address(voters_[4]))) {
        leader.remove(left->id);
      }
      Member second = *find_member(members, cluster_->address(voters_[1]));
      if (std::exchange(second.bypassed, bypassing) == bypassing) return members.size() == 4;
      leader.update(second);
      return false;
    }));
    ASSERT_TRUE(writers_->progress());
    cluster_->kill(cluster_->all());
  }

  // Three voters would acknowledge a write that is on two disks.
  void expect_never_fewer_than_four_voters() {
    Members first;
    ASSERT_TRUE(eventually([&] { return !(first = member(voters_[3]).members()).empty(); }));
    EXPECT_GE(voters_among(first).size(), 4);
    cluster_->settle();
  }

  std::string recover(const Nodes& nodes) {
    std::vector<std::string> addresses;
    for (const std::size_t node : nodes) {
      EXPECT_TRUE(eventually([&] { return cluster_->report(node).ballot != Ballot{}; }));
      addresses.push_back(cluster_->address(node).text());
    }
    return force_recovery(plan_recovery(addresses, {.token = kTestSecret}), {.token = kTestSecret})
        .survivor;
  }

  // As the ledger's only voter does by itself, once it has waited for other nodes.
  void resume_alone(std::size_t node) {
    ASSERT_TRUE(eventually([&] {
      const VoterReport report = cluster_->report(node);
      if (report.state == VoterReport::State::kStopped) {
        call(client_, cluster_->address(node),
             StartMember{report.ballot, EtcdLaunch::Mode::kResume, report.era},
             {kDiskOrderTimeout});
      }
      return report.state == VoterReport::State::kServing;
    }));
  }

  HttpClient client_{{.token = kTestSecret}};
  Gateway gateway_{ledger_credentials(kTestSecret, "127.0.0.1")};
  std::optional<TestCluster> cluster_;
  std::optional<Writers> writers_;
  Nodes voters_;  // The leader first.
};

TEST_F(RestartTest, ALearnerThatRemembersItsLeaderDoesNotHoldUpTheRestart) {
  found(6);
  add_learner(5);
  cluster_->kill(voters_);
  cluster_->start(voters_);
  cluster_->settle();
}

TEST_F(RestartTest, SixVotersRestartThoughTwoDisksAreEmpty) {
  found(6);
  add_sixth_voter();
  cluster_->kill(cluster_->all());
  cluster_->wipe(voters_[1]);
  cluster_->wipe(voters_[2]);
  cluster_->start(cluster_->all());
  cluster_->settle();
}

TEST_F(RestartTest, FourVotersRestartThoughTwoDisksAreEmpty) {
  cut_power_of_four_voters();
  cluster_->wipe(voters_[0]);
  cluster_->wipe(voters_[1]);
  cluster_->start(cluster_->all());
  expect_never_fewer_than_four_voters();
}

TEST_F(RestartTest, FourVotersRestartThoughOneOfTwoEmptyDisksTakesNoNewLog) {
  cut_power_of_four_voters();
  const Nodes four(voters_.begin(), voters_.begin() + 4);
  const Members members = summarize_log(cluster_->etcd_data(voters_[0]))->latest;
  Nodes empty;
  for (const Member& voter : {members[0], members[1]}) {
    empty.push_back(
        *std::ranges::find(four, voter.node, [&](auto node) { return cluster_->address(node); }));
    cluster_->wipe(empty.back());
  }
  const Path blocked = cluster_->folder(empty[0]) / "member";
  fs::create_directories(blocked.parent_path());
  File::create(blocked);
  cluster_->start(cluster_->all());
  put("later", "yes");
  fs::remove(blocked);
  cluster_->settle();
}

TEST_F(RestartTest, FourVotersRestartThoughEtcdCanOpenNeitherOfTwoDatabases) {
  cut_power_of_four_voters();
  ruin_database(voters_[0]);
  ruin_database(voters_[1]);
  cluster_->start(cluster_->all());
  expect_never_fewer_than_four_voters();
}

// With an empty log it knows nobody, so the others must call it.
TEST_F(RestartTest, FourVotersRestartThoughTheOneWithAnEmptyDiskWasBypassed) {
  cut_power_of_four_voters(/*bypassing=*/true);
  cluster_->wipe(voters_[1]);
  ruin_database(voters_[2]);
  cluster_->start(cluster_->all());
  expect_never_fewer_than_four_voters();
}

// The leader and one more are gone, just as the removal of a sixth voter has committed.
TEST_F(RestartTest, ThreeOfFiveElectALeaderThoughOnlyTheSixthKnowsThatItWasRemoved) {
  found(6);
  const MemberId sixth = add_sixth_voter();
  ASSERT_TRUE(writers_->progress());
  cluster_->kill(cluster_->all());
  const auto log_of = [&](std::size_t node) {
    return summarize_log(cluster_->etcd_data(node)).value();
  };
  const std::size_t newest =
      std::ranges::max(cluster_->all(), {}, [&](auto node) { return log_of(node).end; });
  const LogPosition end = log_of(newest).end;
  using protobuf::number_field;
  const std::string removal =
      number_field(1, 1) + number_field(2, end.term) + number_field(3, end.index + 1) +
      protobuf::bytes_field(4, number_field(2, 1) + number_field(3, sixth.value));
  append_entries(cluster_->etcd_data(newest), {end.index, {removal}});
  const Nodes left = {voters_[1], voters_[2], voters_[3]}, heard = {left[0], left[1], left[2], 5};
  for (const std::size_t node : heard) {
    append_entries(cluster_->etcd_data(node), read_entries(cluster_->etcd_data(newest), 0, GiB));
    raise_marks(cluster_->etcd_data(node), end.term, node == 5 ? end.index + 1 : end.index);
  }

  cluster_->start(heard);
  for (const std::size_t node : left) {
    ASSERT_TRUE(comes_to_say(node, "missing"));
    call(client_, cluster_->address(node),
         StartMember{cluster_->report(node).ballot, EtcdLaunch::Mode::kResume},
         {kDiskOrderTimeout});
  }
}

TEST_F(RestartTest, TheOnlyLogWithAWriteCountsThoughItsEtcdNeverStarts) {
  found(5);
  const Nodes knowing = {voters_[0], voters_[1], voters_[2]};
  cluster_->kill({voters_[3], voters_[4]});
  cluster_->signal(knowing[1], SIGSTOP);
  cluster_->save_disk(knowing[1]);
  cluster_->signal(knowing[1], SIGCONT);
  const std::string large(5 * kLogPiece, 'l');
  put("large", large);
  ASSERT_TRUE(writers_->progress());
  cluster_->kill(knowing);
  ruin_database(knowing[0]);
  cluster_->roll_back(knowing[1]);
  cluster_->wipe(knowing[2]);
  cluster_->start(cluster_->all());
  cluster_->settle();
  expect_holds("large", large);
}

// With only three started, one that hears nobody would be enough to keep the ledger down.
TEST_F(RestartTest, EveryVoterResumesFromItsOwnDisk) {
  found(5);
  cluster_->kill({voters_[3], voters_[4]});
  ASSERT_TRUE(writers_->progress());
  cluster_->kill(cluster_->all());
  cluster_->start(cluster_->all());
  cluster_->settle();
  std::string logs;
  for (const std::size_t node : voters_) logs += read_file(cluster_->folder(node) += ".log");
  EXPECT_THAT(logs, HasSubstr("disks: starting 5 of 5 voters"));
}

// Members write their snapshots at the same entry, and straight to the file's final name.
TEST_F(RestartTest, APowerCutThatTearsEveryVotersSnapshotCostsNoDisk) {
  found(5);
  cluster_->kill(cluster_->all());
  for (const std::size_t node : cluster_->all()) {
    const LogSummary log = summarize_log(cluster_->etcd_data(node)).value();
    const std::string name = fmt::format("{:016x}-{:016x}.snap", log.end.term, log.committed);
    write_file_durably(database(node).replace_filename(name), std::string(4001, '\0'));
  }
  cluster_->start(cluster_->all());
  cluster_->settle();
}

TEST_F(RestartTest, ACopyThatOutlastsAConvenersTurnIsNotInterrupted) {
  found(5);
  const Nodes behind = {voters_[2], voters_[3], voters_[4]};
  cluster_->kill({behind[0], behind[1]});
  cluster_->signal(behind[2], SIGSTOP);
  cluster_->save_disk(behind[2]);
  cluster_->signal(behind[2], SIGCONT);
  EXPECT_THAT(writers_->broken_promises(), IsEmpty());
  writers_.reset();
  const std::string large(kLogPiece, 'l');
  for (Bytes size = 0; size < 10 * kLogBatch; size += large.size()) put("large", large);
  put("last", "yes");
  cluster_->kill(cluster_->all());
  cluster_->roll_back(behind[2]);
  cluster_->start(behind);
  std::list<SlowDisk> slow;
  for (const std::size_t node : behind) {
    ASSERT_TRUE(comes_to_say(node, "missing"));
    try {
      slow.emplace_back(cluster_->pid(node), ".wal", kConvenerTurn / 6);
    } catch (const Unavailable& error) {
      GTEST_SKIP() << error.what();
    }
  }
  cluster_->start({voters_[0], voters_[1]});
  ASSERT_TRUE(eventually([&] { return cluster_->ledger().get("last").has_value(); }, Seconds(180)));
}

TEST_F(RestartTest, RetiredVotersWaitForTheNodesThatMayHaveReplacedThem) {
  found(10);
  const Nodes founders = {0, 1, 2, 3, 4}, others = {5, 6, 7, 8, 9};
  for (const std::size_t node : founders) {
    ASSERT_TRUE(eventually(
        [&] { return cluster_->report(node).roster.value_or(Roster{}).contacts.size() == 10; }));
  }
  cluster_->signal(2, SIGSTOP);
  cluster_->save_disk(2);
  cluster_->signal(2, SIGCONT);
  for (const Nodes& round : {Nodes{0, 1}, Nodes{3, 4}, Nodes{2}}) {
    cluster_->kill(round);
    cluster_->settle();
  }
  ASSERT_TRUE(writers_->progress());
  cluster_->wipe(3);
  cluster_->wipe(4);
  cluster_->roll_back(2);

  cluster_->kill(others);
  cluster_->start(founders);
  for (const std::size_t node : {0, 1, 2}) ASSERT_TRUE(comes_to_say(node, "waits for more nodes"));
  cluster_->start(others);
  cluster_->settle();
}

// Nothing on the founders' disks differs from a plain power cut's.
TEST_F(RestartTest, RetiredVotersGiveThreeSuccessorsTimeToBoot) {
  found(8);
  EXPECT_THAT(writers_->broken_promises(), IsEmpty());
  writers_.reset();
  const Nodes founders = {0, 1, 2, 3, 4}, restored = {2, 3, 4};
  for (const std::size_t node : founders) {
    ASSERT_TRUE(eventually(
        [&] { return cluster_->report(node).roster.value_or(Roster{}).contacts.size() == 8; }));
  }
  for (const std::size_t node : founders) cluster_->signal(node, SIGSTOP);
  for (const std::size_t node : restored) cluster_->save_disk(node);
  cluster_->kill({0, 1});
  for (const std::size_t node : restored) cluster_->signal(node, SIGCONT);
  cluster_->settle();
  cluster_->kill({2});
  cluster_->settle();
  put("later", "yes");
  cluster_->kill(cluster_->all());
  for (const std::size_t node : restored) cluster_->roll_back(node);

  cluster_->start(founders);
  const auto has_started = [&] {
    return cluster_->report(0).state != VoterReport::State::kStopped;
  };
  ASSERT_FALSE(eventually(has_started, kLateNodeGrace / 5));
  cluster_->start({5, 6, 7});
  cluster_->settle();
  expect_holds("later", "yes");
}

// The only sound disk with the write fails its first reads.
TEST_F(RestartTest, ALogThatCannotBeReadForAMomentIsNotTakenForLost) {
  found(5);
  const Nodes knowing = {voters_[0], voters_[1], voters_[2]};
  cluster_->kill({voters_[3], voters_[4]});
  for (const std::size_t node : {knowing[1], knowing[2]}) {
    cluster_->signal(node, SIGSTOP);
    cluster_->save_disk(node);
    cluster_->signal(node, SIGCONT);
  }
  put("last", "yes");
  cluster_->kill(knowing);
  cluster_->roll_back(knowing[1]);
  cluster_->roll_back(knowing[2]);
  cluster_->start({knowing[1], knowing[2], voters_[3], voters_[4]});
  ASSERT_TRUE(comes_to_say(knowing[1], "missing: " + cluster_->address(knowing[0]).text() + ";"));
  const Path loop = cluster_->etcd_data(knowing[0]) / "member" / "wal" / "loop.wal";
  fs::create_symlink(loop, loop);
  cluster_->start({knowing[0]});
  ASSERT_TRUE(eventually([&] {
    return read_file(cluster_->folder(knowing[0]) += ".log").find("loop.wal") != std::string::npos;
  }));
  rest(kUnreadableAllowance / 4, {});
  fs::remove(loop);
  cluster_->settle();
  expect_holds("last", "yes");
}

TEST_F(RestartTest, ALogIsNotGivenUpForALedgerThatNeverHadItsMember) {
  found(6);
  cluster_->kill({5});
  {
    TestCluster other(std::vector<std::string>(5, "host"));
    other.start(other.all());
    other.settle();
    other.kill(other.all());
    fs::remove_all(cluster_->folder(5) / "member");
    fs::create_directories(cluster_->folder(5));
    fs::rename(other.folder(other.all()[0]) / "member", cluster_->folder(5) / "member");
  }
  const Roster known = roster();
  RosterKeeper rosters(cluster_->folder(5) / "roster");
  LocalMember stranger({cluster_->folder(5) / "member", cluster_->address(5)}, gateway_, rosters);
  EXPECT_THROW(stranger.vacate(stranger.report().ballot, known), Unavailable);
  EXPECT_THROW(stranger.start({stranger.report().ballot,
                               EtcdLaunch::Mode::kJoin,
                               0,
                               {{.node = cluster_->address(5)}},
                               known}),
               Unavailable);
  EXPECT_TRUE(stranger.report().log);
}

TEST_F(RestartTest, TwoOfFiveNodesThatSwapTheirDisksVoteAgain) {
  found(5);
  const Nodes pair = {voters_[1], voters_[2]};
  cluster_->kill(pair);
  const Path one = cluster_->folder(pair[0]), other = cluster_->folder(pair[1]);
  fs::rename(one, Path(one) += ".moving");
  fs::rename(other, one);
  fs::rename(Path(one) += ".moving", other);
  cluster_->start(pair);
  cluster_->settle();
}

TEST_F(RestartTest, ARecoveryAtOtherAddressesServesAndDeletesNoLog) {
  found(5);
  cluster_->kill(cluster_->all());
  for (const std::size_t node : cluster_->all()) {
    fs::rename(cluster_->folder(node) / "member", cluster_->folder((node + 1) % 5) / "moved");
  }
  for (const std::size_t node : cluster_->all()) {
    fs::rename(cluster_->folder(node) / "moved", cluster_->folder(node) / "member");
  }
  cluster_->start(cluster_->all());
  ASSERT_TRUE(comes_to_say(0, "give the nodes their old addresses"));
  recover(cluster_->all());
  cluster_->settle();
  for (const std::size_t node : cluster_->all()) {
    const fs::directory_iterator aside(cluster_->folder(node) / "member" / "set-aside");
    EXPECT_GE(summarize_log(etcd_data_in(*aside)).value().end.term, 2);
  }
}

TEST_F(RestartTest, ARecoveryPassesOverADatabaseThatIsWrongAndKeepsTheWritesOfItsLog) {
  found(8, 3);
  const std::string truth(100, 't');
  put("checked", truth);
  const std::size_t wrong = voters_[0], behind = voters_[1];
  ASSERT_TRUE(
      eventually([&] { return read_file(database(wrong)).find(truth) != std::string::npos; }));
  // With three left, every write needs the disk that will be wrong.
  cluster_->kill({behind, voters_[2]});
  ASSERT_TRUE(writers_->progress());
  cluster_->kill(cluster_->all());
  std::string bytes = read_file(database(wrong));
  for (std::size_t at; (at = bytes.find(truth)) != std::string::npos;) bytes[at] = 'f';
  write_file_durably(database(wrong), bytes);

  cluster_->start({wrong, behind, 5, 6, 7});
  EXPECT_EQ(recover({wrong, behind}), cluster_->address(behind).text());
  cluster_->settle();
  expect_holds("checked", truth);
}

TEST_F(RestartTest, ARecoveryThatFailsSaysSoAndTheVotersStillRestartByThemselves) {
  found(5);
  cluster_->kill(cluster_->all());
  ruin_database(0);
  cluster_->start({0});
  EXPECT_THROW(recover({0}), Unavailable);
  EXPECT_EQ(cluster_->report(0).era, 0);
  EXPECT_GT(cluster_->report(0).claimed_era, 0);
  cluster_->start({1, 2, 3, 4});
  cluster_->settle();
}

// Nobody hears of the first recovery's ledger: its node is cut off, and then switched off.
TEST_F(RestartTest, TheLedgerOfAnAbandonedRecoveryGivesWayToTheNextRecoverys) {
  found(6, 1);
  EXPECT_THAT(writers_->broken_promises(), IsEmpty());
  writers_.reset();
  cluster_->kill(cluster_->all());
  cluster_->start({0});
  recover({0});
  const Era abandoned = cluster_->report(0).era;
  cluster_->kill({0});
  cluster_->start({1, 2, 3, 4, 5});
  recover({1, 2, 3, 4});
  cluster_->settle();
  EXPECT_GT(roster().era, abandoned);
  put("later", "yes");

  cluster_->kill(cluster_->all());
  cluster_->start({0});
  resume_alone(0);
  cluster_->start({1, 2, 3, 4, 5});
  EXPECT_TRUE(eventually([&] { return member(0).probe().refused; }));
  cluster_->settle();
  expect_holds("later", "yes");
}

TEST_F(RestartTest, FoldersThatDoNotNameTheirClusterCanBeRecovered) {
  found(5);
  cluster_->kill(cluster_->all());
  for (const std::size_t node : cluster_->all()) fs::remove(cluster_->folder(node) / "cluster");
  cluster_->start({0, 1, 2});
  recover({0, 1, 2});
  cluster_->start({3, 4});
  cluster_->settle();
}

TEST_F(RestartTest, ADiskRestoredToWhenItVotedAloneGivesWayThoughItHasRestartedByItself) {
  found(7, 2);
  EXPECT_THAT(writers_->broken_promises(), IsEmpty());
  writers_.reset();
  const Nodes others = {1, 2, 3, 4, 5, 6};
  cluster_->kill(cluster_->all());
  cluster_->start({0});
  recover({0});
  cluster_->signal(0, SIGSTOP);
  cluster_->save_disk(0);
  cluster_->signal(0, SIGCONT);
  cluster_->start(others);
  cluster_->settle();
  put("later", "yes");

  cluster_->kill(cluster_->all());
  cluster_->roll_back(0);
  cluster_->start({0});
  resume_alone(0);
  cluster_->start(others);
  cluster_->settle();
  expect_holds("later", "yes");
}

class RestartFromCopies : public RestartTest {
 protected:
  // Of all running nodes, which are then off.
  void copy_folders(const Nodes& nodes, std::size_t contacts) {
    EXPECT_THAT(writers_->broken_promises(), IsEmpty());
    writers_.reset();
    put("earlier", "yes");
    for (const std::size_t node : voters_) {
      ASSERT_TRUE(eventually([&] {
        return cluster_->report(node).roster.value_or(Roster{}).contacts.size() == contacts;
      }));
    }
    cluster_->kill(cluster_->all());
    for (const std::size_t node : nodes) cluster_->save_disk(node);
  }

  void put_back(const Nodes& nodes) {
    cluster_->kill(cluster_->all());
    for (const std::size_t node : nodes) cluster_->put_back_copy(node);
  }
};

TEST_F(RestartFromCopies, TwoVotersComeBackAsNewMembers) {
  found(5);
  const Members before = roster().members;
  copy_folders({0, 1}, 5);
  put_back({0, 1});
  cluster_->start(cluster_->all());
  cluster_->settle();
  expect_holds("earlier", "yes");
  for (const std::size_t node : cluster_->all()) {
    const MemberId id = find_member(before, cluster_->address(node))->id;
    EXPECT_EQ(find_member(roster().members, id) == nullptr, node < 2);
    EXPECT_FALSE(cluster_->report(node).copied);
  }
}

TEST_F(RestartFromCopies, AllFiveVotersWaitForTheOperatorThoughTheirRosterHasNoOtherContact) {
  found(6);
  ASSERT_TRUE(eventually([&] { return roster().contacts.size() == 6; }));
  cluster_->kill({5});
  copy_folders(voters_, 5);
  put_back(voters_);
  cluster_->start(voters_);
  ASSERT_TRUE(comes_to_say(0, "whole cluster was copied, start " + cluster_->address(5).text()));
  cluster_->start({5});
  ASSERT_TRUE(comes_to_say(0, "put the originals back"));
  recover({0});
  cluster_->settle();
  expect_holds("earlier", "yes");
  for (const std::size_t node : cluster_->all()) {
    EXPECT_TRUE(eventually([&] { return !cluster_->report(node).copied; }));
  }
}

TEST_F(RestartFromCopies, ANodeThatJoinedSinceShowsThatTheyAreNotTheWholeCluster) {
  found(6, 1);
  copy_folders(voters_, 5);
  cluster_->start(cluster_->all());
  ASSERT_TRUE(eventually(
      [&] { return cluster_->report(5).roster.value_or(Roster{}).contacts.size() == 6; }));
  put_back(voters_);
  cluster_->start(cluster_->all());
  ASSERT_TRUE(comes_to_say(0, "later entries were written"));
}

// A known issue. The disks are those of a power cut at the time of the block snapshots.
TEST_F(RestartTest, ButAWriteIsLostIfAllFiveDisksGoBackTogether) {
  found(5);
  EXPECT_THAT(writers_->broken_promises(), IsEmpty());
  writers_.reset();
  for (const std::size_t node : voters_) cluster_->signal(node, SIGSTOP);
  for (const std::size_t node : voters_) cluster_->save_disk(node);
  for (const std::size_t node : voters_) cluster_->signal(node, SIGCONT);
  put("later", "yes");

  cluster_->kill(cluster_->all());
  for (const std::size_t node : voters_) cluster_->roll_back(node);
  cluster_->start(cluster_->all());
  std::optional<Entry> later;
  ASSERT_TRUE(eventually([&] {
    later = cluster_->ledger().get("later");
    return true;
  }));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(later), "later");
}

TEST_F(RestartTest, AFormerVoterThatTheRosterOmitsCanRecoverTheLedger) {
  found(10);
  EXPECT_THAT(writers_->broken_promises(), IsEmpty());
  writers_.reset();
  std::map<NodeId, LeaseId> others;
  for (const std::size_t node : {5, 6, 7, 8, 9}) {
    const NodeId id{cluster_->address(node).text()};
    ASSERT_TRUE(eventually([&] { return find_live_node(cluster_->ledger(), id).has_value(); }));
    others[id] = find_live_node(cluster_->ledger(), id)->lease;
  }
  put("kept", "yes");
  ASSERT_TRUE(eventually([&] { return member(voters_[0]).entry("kept").has_value(); }));
  const std::size_t former = voters_[0];
  cluster_->kill({former});
  const Nodes voters = cluster_->settle();
  write_file_durably(cluster_->folder(former) / "roster", encode(roster()));
  cluster_->kill(voters);
  for (const std::size_t node : voters) others.erase({cluster_->address(node).text()});
  cluster_->start({former});
  EXPECT_EQ(recover({former}), cluster_->address(former).text());
  cluster_->settle();
  expect_holds("kept", "yes");
  // The old log knew these registrations, but not all that was done under them.
  for (const auto& [id, lease] : others) {
    EXPECT_TRUE(eventually([&] {
      const auto node = find_live_node(cluster_->ledger(), id);
      return node && node->lease != lease;
    }));
  }
}

}  // namespace
}  // namespace harrow
