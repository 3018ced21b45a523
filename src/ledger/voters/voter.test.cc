// Real nodes and real etcd members, failing under a load of writes.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>

#include "ledger/etcd/member_client.h"
#include "ledger/etcd/wal.h"
#include "ledger/nodes/membership.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/test_cluster.h"
#include "ledger/testing/writers.h"
#include "ledger/tunables.h"
#include "ledger/voters/recovery.h"

namespace harrow {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using Nodes = TestCluster::Nodes;

class VoterTest : public testing::Test {
 protected:
  void found(std::vector<std::string> hosts) {
    cluster_.emplace(std::move(hosts));
    cluster_->start(cluster_->all());
    voters_ = cluster_->settle();
    writers_.emplace(cluster_->ledger());
    ASSERT_TRUE(writers_->progress());
  }

  void found(std::size_t nodes) { found(std::vector<std::string>(nodes, "host")); }

  void TearDown() override {
    if (writers_ && !HasFatalFailure()) {
      EXPECT_TRUE(writers_->progress());
      EXPECT_THAT(writers_->broken_promises(), IsEmpty());
    }
    if (HasFailure()) fmt::print("{}", cluster_->logs());
  }

  // The disks as a snapshot of the machines would have them.
  void save_disks(const Nodes& nodes) {
    for (const std::size_t node : nodes) {
      cluster_->signal(node, SIGSTOP);
      cluster_->save_disk(node);
      cluster_->signal(node, SIGCONT);
    }
  }

  bool comes_to_say(std::size_t node, const std::string& phrase) {
    return eventually([&] { return cluster_->diagnosis(node).find(phrase) != std::string::npos; });
  }

  NodeStatus status_of(std::size_t node) {
    for (const NodeStatus& each : read_all_nodes(cluster_->ledger())) {
      if (each.profile.address == cluster_->address(node).text()) return each;
    }
    return {};
  }

  std::optional<TestCluster> cluster_;
  std::optional<Writers> writers_;
  Nodes voters_;
};

// The faults of etcd/plain_etcd.test.cc, which lose a write there.
TEST_F(VoterTest, AWriteOnThreeDisksSurvivesOneRolledBackAndOneWiped) {
  found(5);
  const Nodes knowing = {voters_[0], voters_[1], voters_[2]};
  const Nodes ignorant = {voters_[3], voters_[4]};
  cluster_->kill(ignorant);
  save_disks({knowing[1]});
  ASSERT_TRUE(writers_->progress());
  cluster_->kill(knowing);
  cluster_->roll_back(knowing[1]);
  cluster_->wipe(knowing[2]);

  const Nodes present = {knowing[1], knowing[2], ignorant[0], ignorant[1]};
  cluster_->start(present);
  // Each must have heard the other three: until then, even a careless voter would wait.
  for (const std::size_t node : present) {
    ASSERT_TRUE(comes_to_say(node, "missing: " + cluster_->address(knowing[0]).text() + ";"));
  }
  for (const std::size_t node : present) {
    EXPECT_EQ(cluster_->report(node).state, VoterReport::State::kStopped);
  }
  cluster_->start({knowing[0]});
  cluster_->settle();
}

TEST_F(VoterTest, VotersThatReturnWhileAQuorumLivesAreNewMembers) {
  found(5);
  const auto members = [&] {
    return decode<Roster>(cluster_->ledger().get(kRosterKey)->value).members;
  };
  const Members before = members();
  const Nodes returning = {voters_[0], voters_[1]};
  save_disks({returning[0]});
  cluster_->kill(returning);
  cluster_->roll_back(returning[0]);
  cluster_->wipe(returning[1]);
  cluster_->start(returning);
  cluster_->settle();
  for (const std::size_t node : returning) {
    EXPECT_FALSE(find_member(members(), find_member(before, cluster_->address(node))->id));
  }
}

// Its node is paused, and so keeps its lease and cannot take back its own mark.
TEST_F(VoterTest, AVoterIsNoLongerListedByTheTimeThatItsMemberIsRemoved) {
  found(6);
  const std::size_t lost = voters_[1];
  ASSERT_TRUE(eventually([&] { return status_of(lost).voter; }));
  const pid_t member = status_of(lost).etcd_pid;
  Gateway gateway(ledger_credentials(kTestSecret, "127.0.0.1"));
  MemberClient leader(gateway, cluster_->address(voters_[0]));
  const MemberId id = find_member(leader.members(), cluster_->address(lost))->id;

  cluster_->signal_node_alone(lost, SIGSTOP);
  ::kill(member, SIGKILL);
  EXPECT_TRUE(eventually([&] { return !find_member(leader.members(), id); }));
  EXPECT_FALSE(status_of(lost).voter);

  cluster_->signal_node_alone(lost, SIGCONT);
  cluster_->settle();
  EXPECT_TRUE(eventually([&] {
    return std::ranges::count(read_all_nodes(cluster_->ledger()), true, &NodeStatus::voter) == 5;
  }));
}

TEST_F(VoterTest, LostVotersAreReplacedUntilNoFounderIsLeftAndAllStillFindTheLedger) {
  found(11);
  ASSERT_TRUE(eventually([&] { return cluster_->report(10).roster.has_value(); }));
  cluster_->kill({10});
  for (const Nodes& pair : {Nodes{0, 1}, Nodes{2, 3}, Nodes{4}}) {
    cluster_->kill(pair);
    voters_ = cluster_->settle();
  }
  EXPECT_TRUE(eventually([&] { return status_of(voters_[4]).voter; }));
  // A founder on an empty disk must neither found a cluster nor stay lost, and it shows the way.
  cluster_->wipe(0);
  cluster_->start({0, 10});
  for (const std::size_t node : {0, 10}) {
    EXPECT_TRUE(eventually([&] {
      const auto roster = cluster_->report(node).roster;
      return roster && find_member(roster->members, cluster_->address(voters_[4]));
    }));
    EXPECT_TRUE(eventually([&] { return status_of(node).alive && !status_of(node).voter; }));
  }
}

// Node 5 is off throughout, and the others have no cause to read the roster again so soon.
TEST_F(VoterTest, NoNodeIsStrandedWhenAllThatItKnewAreDrainedAndStopped) {
  cluster_.emplace(std::vector<std::string>(13, "host"));
  const Nodes old = {0, 1, 2, 3, 4}, added = {6, 7, 8, 9, 10, 11, 12};
  cluster_->start({0, 1, 2, 3, 4, 5});
  cluster_->settle();
  ASSERT_TRUE(eventually([&] { return status_of(5).alive && cluster_->report(5).roster; }));
  cluster_->kill({5});
  cluster_->start(added);
  for (const std::size_t node : added) {
    ASSERT_TRUE(eventually([&] { return status_of(node).alive; }));
  }
  for (const std::size_t node : old) {
    mark_as_draining(cluster_->ledger(), status_of(node).profile.id);
  }
  ASSERT_TRUE(eventually([&] { return std::ranges::min(voters_ = cluster_->settle()) > 5; }));
  cluster_->kill(old);
  for (const std::size_t node : added) {
    const Members known = cluster_->report(node).roster.value_or(Roster{}).members;
    for (const std::size_t voter : voters_) {
      EXPECT_TRUE(find_member(known, cluster_->address(voter))) << node << " lacks " << voter;
    }
  }
  cluster_->start({5});
  EXPECT_TRUE(eventually([&] {
    const NodeStatus status = status_of(5);
    return status.alive && pid_t(status.profile.pid) == cluster_->pid(5);
  }));
}

TEST_F(VoterTest, ThreeRestartWhileTwoRunOnAndOneLogIsDamaged) {
  found(5);
  const Nodes restarted = {voters_[1], voters_[2], voters_[3]};
  cluster_->kill(restarted);
  const Path wal = files_in(cluster_->etcd_data(restarted[0]) / "member" / "wal", ".wal").at(0);
  std::fstream(wal).seekp(2000) << "damage";
  std::fstream(cluster_->etcd_data(restarted[1]) / "member" / "snap" / "db")
      << std::string(64 * KiB, 'x');
  cluster_->start(restarted);
  cluster_->settle();
}

TEST_F(VoterTest, AMemberWhoseDatabaseWasSilentlyChangedIsFoundOut) {
  found(5);
  const std::string truth(100, 't');
  cluster_->ledger().commit_or_throw({.puts = {{"audited", truth}}});
  // Two voters are left behind, so that this disk is sure to be among the three resumed.
  const std::size_t changed = voters_[0];
  const Path database = cluster_->etcd_data(changed) / "member" / "snap" / "db";
  ASSERT_TRUE(eventually([&] { return read_file(database).find(truth) != std::string::npos; }));
  cluster_->kill({voters_[3], voters_[4]});
  ASSERT_TRUE(writers_->progress());
  cluster_->kill(cluster_->all());
  std::string bytes = read_file(database);
  for (std::size_t at; (at = bytes.find(truth)) != std::string::npos;) bytes[at] = 'f';
  write_file_durably(database, bytes);

  cluster_->start(cluster_->all());
  Gateway gateway(ledger_credentials(kTestSecret, "127.0.0.1"));
  for (const std::size_t node : cluster_->all()) {
    EtcdLedger member(gateway, {cluster_->address(node)});
    EXPECT_TRUE(eventually([&] { return member.get("audited").value().value == truth; }));
  }
  EXPECT_THAT(cluster_->logs(), HasSubstr("differs from the others"));
}

TEST_F(VoterTest, APausedLeaderIsReplacedAndItsNodeRegistersAgain) {
  found(6);
  const std::size_t paused = voters_[0];
  const NodeId id{cluster_->address(paused).text()};
  ASSERT_TRUE(eventually([&] { return status_of(paused).voter; }));
  const Incarnation before = find_live_node(cluster_->ledger(), id)->incarnation;
  cluster_->signal(paused, SIGSTOP);
  EXPECT_THAT(cluster_->settle(), Not(Contains(paused)));
  EXPECT_TRUE(eventually([&] { return !status_of(paused).alive; }));
  cluster_->signal(paused, SIGCONT);
  ASSERT_TRUE(eventually([&] { return status_of(paused).alive; }));
  EXPECT_GT(find_live_node(cluster_->ledger(), id)->incarnation, before);
  EXPECT_TRUE(eventually([&] { return !std::filesystem::exists(cluster_->etcd_data(paused)); }));
}

TEST_F(VoterTest, TwoPausedVotersAreBothReplacedAndNoJoinWaitsForThem) {
  found(7);
  const Nodes paused = {voters_[0], voters_[1]};
  for (const std::size_t node : paused) cluster_->signal(node, SIGSTOP);
  for (const std::size_t node : cluster_->settle()) {
    EXPECT_THAT(paused, Not(Contains(node)));
    if (std::ranges::count(voters_, node) > 0) continue;
    const std::string log = read_file(cluster_->folder(node) / "member" / "etcd.log");
    for (const std::size_t silent : paused) {
      const std::string peer = peer_url(cluster_->address(silent)).substr(sizeof "https:/");
      EXPECT_THAT(log, Not(ContainsRegex(peer + "[^\n]*TLS handshake timeout")));
    }
  }
}

// A power loss in the middle of a join can leave it so.
TEST_F(VoterTest, ABypassedVoterCanBeOneOfTheThreeThatRestart) {
  found(5);
  const auto members = [&] {
    return decode<Roster>(cluster_->ledger().get(kRosterKey)->value).members;
  };
  Member member = *find_member(members(), cluster_->address(voters_[1]));
  member.bypassed = true;
  cluster_->kill({voters_[3], voters_[4]});
  ASSERT_TRUE(writers_->progress());
  Gateway gateway(ledger_credentials(kTestSecret, "127.0.0.1"));
  // With only its node stopped, the membership manager cannot undo this, and its member still
  // leads.
  cluster_->signal_node_alone(voters_[0], SIGSTOP);
  MemberClient(gateway, cluster_->address(voters_[0])).update(member);
  cluster_->kill(cluster_->all());
  cluster_->wipe(voters_[3]);
  cluster_->wipe(voters_[4]);
  cluster_->start(cluster_->all());
  cluster_->settle();
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(members(), &Member::bypassed); }));
}

TEST_F(VoterTest, VotersSpreadOverHostsAndACrashedMemberIsReplaced) {
  found({"a", "a", "a", "a", "a", "b", "b", "c", "c"});
  const auto on_first_host = [](std::size_t node) { return node < 5; };
  ASSERT_TRUE(eventually(
      [&] { return std::ranges::count_if(voters_ = cluster_->settle(), on_first_host) == 2; }));
  ASSERT_TRUE(eventually([&] { return status_of(voters_[1]).voter; }));
  const pid_t crashed = status_of(voters_[1]).etcd_pid;
  kill(crashed, SIGKILL);
  EXPECT_TRUE(eventually([&] { return kill(crashed, 0) != 0; }));
  cluster_->settle();
}

// Opening a pipe blocks, as a read of a bad sector may. The first shows that the scrub has come.
TEST_F(VoterTest, ANodeWhoseScrubHangsCanRetireAndVoteAgain) {
  found(6);
  const std::size_t node = voters_[1];
  const Path first = cluster_->etcd_data(node) / "member" / "snap" / "1.snap";
  const Path second = first.parent_path() / "2.snap";
  for (const Path& pipe : {second, first}) ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  ASSERT_TRUE(
      eventually([&] { return ::close(::open(first.c_str(), O_WRONLY | O_NONBLOCK)) == 0; }));
  ASSERT_TRUE(eventually([&] { return status_of(node).voter; }));
  ASSERT_TRUE(writers_->progress());
  for (const Path& pipe : {second, first}) std::filesystem::remove(pipe);

  const NodeId id = status_of(node).profile.id;
  ASSERT_TRUE(eventually([&] { return mark_as_draining(cluster_->ledger(), id), true; }));
  ASSERT_TRUE(eventually([&] { return !std::filesystem::exists(first.parent_path()); }));
  voters_ = cluster_->settle();
  ASSERT_TRUE(eventually([&] { return mark_as_staying(cluster_->ledger(), id), true; }));
  cluster_->kill({voters_[1]});
  cluster_->settle();
  EXPECT_TRUE(eventually([&] { return status_of(node).voter; }));
}

TEST_F(VoterTest, SpaceThatTheLedgerNoLongerNeedsGoesBackToEveryDisk) {
  found(5);
  const auto all_databases = [&](auto holds) {
    return std::ranges::all_of(cluster_->all(), [&](std::size_t node) {
      return holds(std::filesystem::file_size(cluster_->etcd_data(node) / "member/snap/db"));
    });
  };
  Revision last = 0;
  while (!all_databases([](Bytes size) { return size > kLeastWasteToDefragment + 8 * MiB; })) {
    last = std::max(
        last, cluster_->ledger().commit({.puts = {{"junk", std::string(MiB, 'x')}}}).revision);
  }
  // etcd would do this by itself in a minute or two. A compaction that repeats is declined.
  Gateway gateway(ledger_credentials(kTestSecret, "127.0.0.1"));
  ASSERT_TRUE(eventually([&] {
    return gateway
               .send({.url = client_url(cluster_->address(0)) + "/v3/kv/compaction",
                      .body = fmt::format(R"({{"revision":{}}})", last),
                      .timeout = kOrderTimeout})
               .fate == Fate::kAnswered;
  }));
  EXPECT_TRUE(eventually(
      [&] { return all_databases([](Bytes size) { return size < kLeastWasteToDefragment; }); }));
  EXPECT_THAT(cluster_->logs(), Not(HasSubstr("removing")));
}

TEST_F(VoterTest, WithThreeGoneForGoodOnlyTheOperatorRestartsTheLedger) {
  found(8);
  const std::vector<std::string> ask = {cluster_->address(voters_[0]).text()};
  EXPECT_THROW(plan_recovery(ask, {.token = kTestSecret}), Refused);
  // The leader survives with all that was acknowledged, so here nothing may be lost.
  const Nodes gone = {voters_[2], voters_[3], voters_[4]};
  cluster_->kill(gone);
  for (const std::size_t node : {voters_[0], voters_[1]}) {
    ASSERT_TRUE(comes_to_say(node, "harrow recover"));
  }
  const RecoveryPlan plan = plan_recovery(ask, {.token = kTestSecret});
  EXPECT_THAT(plan.findings, HasSubstr(cluster_->address(gone[0]).text() + " does not answer"));
  force_recovery(plan, {.token = kTestSecret});
  cluster_->settle();
  // They are a quorum of the old era, and must yield to the new.
  cluster_->start(gone);
  for (const std::size_t node : gone) {
    EXPECT_TRUE(eventually([&] { return !std::filesystem::exists(cluster_->etcd_data(node)); }));
  }
}

}  // namespace
}  // namespace harrow
