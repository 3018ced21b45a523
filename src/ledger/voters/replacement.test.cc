// Real nodes and real etcd members: voters are replaced whatever else is wrong, and nothing is
// lost.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <list>

#include "base/rest.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "ledger/testing/deaf_port.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/slow_disk.h"
#include "ledger/testing/test_cluster.h"
#include "ledger/testing/writers.h"
#include "ledger/users/ledger_share.h"
#include "ledger/voters/membership_manager.h"
#include "ledger/voters/recovery.h"

namespace harrow {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::IsEmpty;
using testing::Not;
using Nodes = TestCluster::Nodes;

// One call may time out on a busy machine.
template <typename Ask>
auto answer_to(Ask ask) {
  std::optional<decltype(ask())> answer;
  if (!eventually([&] { return answer = ask(), true; })) throw Error("the ledger does not answer");
  return *answer;
}

class ReplacementTest : public testing::Test {
 protected:
  ~ReplacementTest() override { setenv("PATH", path_.c_str(), 1); }

  // The flag overrides Harrow's own.
  void run_etcd_with(const std::string& flag) {
    const Path wrapper = programs_.path() / "etcd";
    std::ofstream(wrapper) << fmt::format("#!/bin/sh\nexec {} \"$@\" {}\n",
                                          find_etcd().path.string(), flag);
    std::filesystem::permissions(wrapper, std::filesystem::perms::owner_all);
    setenv("PATH", (programs_.path().string() + ":" + path_).c_str(), 1);
  }

  // Only the founders are started.
  void found(std::vector<std::string> hosts) {
    cluster_.emplace(std::move(hosts));
    cluster_->start({0, 1, 2, 3, 4});
    voters_ = cluster_->settle();
    founding_ = answer_to([&] { return member(voters_[0]).members(); });
    writers_.emplace(cluster_->ledger());
    ASSERT_TRUE(writers_->progress());
  }

  void found(std::size_t nodes) {
    found(std::vector<std::string>(nodes, "host"));
    for (std::size_t node = 5; node < nodes; ++node) cluster_->start({node});
  }

  void TearDown() override {
    if (writers_ && !HasFailure()) {
      EXPECT_TRUE(writers_->progress());
      EXPECT_THAT(writers_->broken_promises(), IsEmpty());
    }
    if (HasFailure()) fmt::print("{}", cluster_->logs());
  }

  MemberClient member(std::size_t node) { return {gateway_, cluster_->address(node)}; }
  MemberId first_id(std::size_t node) {
    return find_member(founding_, cluster_->address(node))->id;
  }
  Path database(std::size_t node) { return cluster_->etcd_data(node) / "member" / "snap" / "db"; }
  std::string log(std::size_t node) { return read_file(cluster_->folder(node) += ".log"); }

  MemberStatus status_of(std::size_t node) {
    std::optional<MemberStatus> status;
    eventually([&] { return (status = member(node).probe().status).has_value(); });
    return status.value();
  }

  Revision write(const Transaction& transaction) {
    return answer_to([&] { return cluster_->ledger().commit_or_throw(transaction).revision; });
  }

  pid_t etcd_of(std::size_t node) {
    pid_t pid = 0;
    eventually([&] {
      for (const NodeStatus& each : read_all_nodes(cluster_->ledger())) {
        if (each.profile.address == cluster_->address(node).text()) pid = each.etcd_pid;
      }
      return pid != 0;
    });
    return pid;
  }

  // Waits until the first members of these nodes have gone, and five others vote.
  void expect_replaced(const Nodes& nodes) {
    ASSERT_TRUE(eventually(
        [&] {
          const auto roster = decode<Roster>(cluster_->ledger().get(kRosterKey)->value);
          return std::ranges::none_of(
              nodes, [&](std::size_t node) { return find_member(roster.members, first_id(node)); });
        },
        Seconds(120)));
    voters_ = cluster_->settle();
  }

  // The machines stop in turn, amid writes, so the first voters have the newest logs.
  void cut_power() {
    cluster_->kill({voters_[3], voters_[4]});
    ASSERT_TRUE(writers_->progress());
    cluster_->kill({voters_[1], voters_[2]});
    cluster_->kill({voters_[0]});
  }

  // Flips a bit at `offset` from each occurrence of `text`.
  void damage(std::size_t node, const std::string& text, std::ptrdiff_t offset) {
    const std::string sound = read_file(database(node));
    std::string bytes = sound;
    for (auto at = sound.find(text); at != sound.npos; at = sound.find(text, at + text.size())) {
      bytes[at + offset] ^= 1;
    }
    ASSERT_NE(bytes, sound);
    write_file_durably(database(node), bytes);
  }

  // Founds a ledger in which every voter's database has the entries "kept-one" and "kept-two".
  void found_with_two_entries() {
    found(5);
    const std::string value(100, 'v');
    write({.puts = {{"kept-one", value}, {"kept-two", value}}});
    for (const std::size_t node : voters_) {
      ASSERT_TRUE(eventually([&] { return read_file(database(node)).find(value) != value.npos; }));
    }
  }

  // From the first snapshot on, a member that is new or behind gets the leader's database.
  void found_with_two_entries_and_a_snapshot() {
    constexpr std::size_t kEntriesPerSnapshot = 100;
    run_etcd_with(fmt::format("--snapshot-count={}", kEntriesPerSnapshot));
    found_with_two_entries();
    ASSERT_TRUE(writers_->progress(2 * kEntriesPerSnapshot));
  }

  // `offset` is from the start of the key.
  void expect_to_survive_two_damaged_disks(const std::string& first, const std::string& second,
                                           std::ptrdiff_t offset) {
    found_with_two_entries_and_a_snapshot();
    const auto truth = answer_to([&] {
      return cluster_->ledger().get_all({"kept-one", "kept-two"});
    });
    cut_power();
    const Nodes damaged = {voters_[0], voters_[1]};
    damage(damaged[0], first, offset);
    damage(damaged[1], second, offset);
    cluster_->start(cluster_->all());
    expect_replaced(damaged);
    for (const std::size_t node : voters_) {
      EtcdLedger one(gateway_, {cluster_->address(node)});
      EXPECT_TRUE(eventually([&] { return one.get_all({"kept-one", "kept-two"}) == truth; }));
    }
  }

  const std::string path_ = std::getenv("PATH");
  TemporaryFolder programs_;
  Gateway gateway_{ledger_credentials(kTestSecret, "127.0.0.1")};
  std::optional<TestCluster> cluster_;
  std::optional<Writers> writers_;
  Nodes voters_;  // The leader first.
  Members founding_;
};

TEST_F(ReplacementTest, ASoundVoterIsRemovedOnlyOnceItsSuccessorVotes) {
  found({"a", "a", "a", "a", "a", "b"});
  const std::size_t leader = voters_[0];
  cluster_->start({5});
  const std::string removing = "removing the ledger's member";
  ASSERT_TRUE(eventually([&] { return log(leader).find(removing) != std::string::npos; }));
  EXPECT_LT(log(leader).find("now votes"), log(leader).find(removing));
}

TEST_F(ReplacementTest, TwoDamagedDisksAndAPowerCutDamageNoOtherCopy) {
  expect_to_survive_two_damaged_disks("kept-one", "kept-two", 50);
}

TEST_F(ReplacementTest, NorDoTwoThatAreDamagedAlike) {
  expect_to_survive_two_damaged_disks("kept-one", "kept-one", 50);
}

// As after a recovery from a damaged disk, which all later voters have copied.
TEST_F(ReplacementTest, DamageThatAllVotersShareDoesNotStopTheRepairOfOneThatDiffers) {
  found_with_two_entries_and_a_snapshot();
  cluster_->kill(cluster_->all());
  for (const std::size_t node : voters_) damage(node, "kept-one", 50);
  const std::size_t worse = voters_[1];
  damage(worse, "kept-two", 50);
  cluster_->start(cluster_->all());
  expect_replaced({worse});
  for (const std::size_t node : voters_) {
    EXPECT_TRUE(eventually([&] { return member(node).entry("kept-two").has_value(); }));
  }
}

// Its log is short, so etcd would have new members replay that, and they would differ from it.
TEST_F(ReplacementTest, ALedgerThatIsRecoveredFromADamagedDiskGetsFiveVotersAgain) {
  found_with_two_entries();
  cluster_->kill(cluster_->all());
  const std::size_t survivor = voters_[0];
  damage(survivor, "kept-one", 50);
  for (const std::size_t node : voters_) {
    if (node != survivor) cluster_->wipe(node);
  }
  cluster_->start(cluster_->all());
  const HttpClientOptions access{.token = kTestSecret};
  const std::string address = cluster_->address(survivor).text();
  // The first try refuses the disk.
  ASSERT_TRUE(eventually(
      [&] {
        cluster_->report(survivor);
        return force_recovery(plan_recovery({address}, access), access).survivor == address;
      },
      Seconds(120)));
  cluster_->settle();
}

TEST_F(ReplacementTest, MembersThatSkipEveryWriteAreFoundOut) {
  found(5);
  cut_power();
  const Nodes frozen = {voters_[0], voters_[1]};
  const std::string index = "consistent_index";
  for (const std::size_t node : frozen) damage(node, index, index.size() + 3);
  cluster_->start(cluster_->all());
  expect_replaced(frozen);
  const Revision now = write({.puts = {{"later", ""}}});
  for (const std::size_t node : voters_) {
    EXPECT_TRUE(eventually([&] { return revision_of(member(node).entry("later")) == now; }));
  }
}

TEST_F(ReplacementTest, VotersAreReplacedThoughTheLeadersNodeIsPaused) {
  found(7);
  cluster_->signal_node_alone(voters_[0], SIGSTOP);
  cluster_->kill({voters_[1]});
  expect_replaced({voters_[0], voters_[1]});
}

TEST_F(ReplacementTest, ALeaderThatAppliesNothingIsReplacedThoughItsNodeIsPaused) {
  found(6);
  const pid_t etcd = etcd_of(voters_[0]);
  cluster_->signal_node_alone(voters_[0], SIGSTOP);
  const SlowDisk hung(etcd, "/member/snap/db", Seconds(3600));
  expect_replaced({voters_[0]});
}

// As on a host where its own etcd leaves it little of the processor.
TEST_F(ReplacementTest, ALeaderWhoseNodeIsSlowToAnswerKeepsTheLead) {
  found(5);
  HttpClient client({.token = kTestSecret});
  std::list<std::jthread> crowd;
  // Each call waits behind six others, for two threads.
  for (int i = 0; i < 6; ++i) {
    crowd.emplace_back([&](std::stop_token stop) {
      const std::vector leader{cluster_->address(voters_[0])};
      eventually([&] {
        if (!stop.stop_requested()) call_all(client, leader, Linger{800}, {kOrderTimeout, stop});
        return stop.stop_requested();
      });
    });
  }
  const auto takes_lead = [&](std::size_t node) {
    return log(node).find("taking the lead") != std::string::npos;
  };
  EXPECT_FALSE(eventually([&] { return std::ranges::any_of(voters_, takes_lead); },
                          kManagerSilence + kSuccessorHeadStart));
}

// As behind a link that loses packets: enough heartbeats get through, and every probe is answered.
TEST_F(ReplacementTest, ALeaderThatKeepsStallingLosesTheLead) {
  run_etcd_with("--election-timeout=8000");
  found(5);
  const pid_t etcd = etcd_of(voters_[0]);
  const MemberId leader = status_of(voters_[0]).id;
  const std::jthread stalling([&](std::stop_token stop) {
    while (rest(Seconds(0.2), stop)) {
      ::kill(etcd, SIGSTOP);
      rest(Seconds(0.6), stop);
      ::kill(etcd, SIGCONT);
    }
  });
  EXPECT_TRUE(eventually([&] {
    const MemberStatus status = status_of(voters_[1]);
    return status.has_leader() && status.leader != leader;
  }));
}

// The pauses are too short for an election, and too frequent for a new manager's clock to run out.
TEST_F(ReplacementTest, ASilentVoterIsFoundThoughTheLeadersMemberKeepsMissingProbes) {
  run_etcd_with("--election-timeout=8000");
  found(6);
  const pid_t etcd = etcd_of(voters_[0]);
  cluster_->signal(voters_[1], SIGSTOP);
  const auto is_found = [&] { return log(voters_[0]).find("bypassing") != std::string::npos; };
  EXPECT_TRUE(eventually([&] {
    if (eventually(is_found, kVoterSilence - Seconds(2))) return true;
    ::kill(etcd, SIGSTOP);
    rest(Seconds(5), {});
    ::kill(etcd, SIGCONT);
    return false;
  }));
}

TEST_F(ReplacementTest, AFollowerCanEndItsLeadersTermWithoutItsHelp) {
  found(5);
  const std::uint64_t term = status_of(voters_[0]).term;
  member(voters_[1]).campaign(status_of(voters_[1]));
  EXPECT_TRUE(eventually([&] {
    const auto status = member(voters_[0]).probe().status;
    return status && status->term > term;
  }));
}

// The test acts as a manager that was paused between deciding on a removal and ordering it.
TEST_F(ReplacementTest, ARemovalThatLandsLateLeavesFourVoters) {
  found(5);
  const std::size_t leader = voters_[0], late = voters_[1], returning = voters_[2];
  cluster_->kill({late, returning});
  write({.puts = {{kRemovalKey, encode(Removal{first_id(late), true})}}});
  cluster_->start({returning});
  ASSERT_TRUE(eventually([&] { return voters_among(member(leader).members()) != founding_; }));
  EXPECT_THROW(member(leader).remove(first_id(late)), Unavailable);
  EXPECT_EQ(voters_among(answer_to([&] { return member(leader).members(); })).size(), 4);
  cluster_->start({late});
  expect_replaced({late, returning});
}

TEST_F(ReplacementTest, CandidatesThatCannotBeCalledDoNotKeepASoundOneWaiting) {
  found({"a", "b", "c", "d", "e", "f", "g", "h", "a"});
  std::list<DeafPort> ports;
  for (const std::size_t node : {5, 6, 7}) {
    for (const Address& port : etcd_addresses(cluster_->address(node))) ports.emplace_back(port);
  }
  cluster_->start({5, 6, 7, 8});
  ASSERT_TRUE(eventually([&] { return read_live_nodes(cluster_->ledger()).size() == 9; }));
  const std::size_t lost = voters_[1] == 0 ? voters_[2] : voters_[1];
  cluster_->kill({lost});
  expect_replaced({lost});
  EXPECT_THAT(voters_, Each(Not(AnyOf(5, 6, 7))));
  ports.clear();
}

// A damaged member may report no changes, and its lease alone does not make a node live.
TEST_F(ReplacementTest, WhatADamagedMemberMadeNodesBelieveDoesNotLast) {
  class DeafLedger : public EtcdLedger {
   public:
    using EtcdLedger::EtcdLedger;
    void watch(const std::string&, Revision, const ChangeVisitor&, std::stop_token stop) override {
      rest(kWatchLifetime, stop);
    }
  };
  found(std::vector<std::string>(6, "host"));
  DeafLedger deaf(gateway_, {cluster_->address(voters_[0]), cluster_->address(voters_[1])});
  const LiveNodes view(deaf);
  ASSERT_TRUE(eventually([&] { return view.snapshot() != nullptr; }));
  cluster_->start({5});
  const NodeId id{cluster_->address(voters_[2]).text()};
  const auto is_live = [&] { return find_live_node(cluster_->ledger(), id).has_value(); };
  ASSERT_TRUE(eventually(is_live));
  write({.deletes = {kLivePrefix + id.value}});
  EXPECT_TRUE(eventually(is_live, Seconds(90)));
  EXPECT_TRUE(eventually([&] { return view.snapshot()->contains({cluster_->address(5).text()}); }));
}

// With an etcd whose own quota is small.
class FullLedgerTest : public ReplacementTest {
 protected:
  static constexpr Bytes kQuota = 32 * MiB;

  FullLedgerTest() { run_etcd_with(fmt::format("--quota-backend-bytes={}", kQuota)); }

  bool has_room() {
    try {
      require_room_in_ledger(cluster_->ledger());
      return true;
    } catch (const Refused&) {
      return false;
    }
  }

  const std::string junk_ = std::string(256 * KiB, 'x');
};

TEST_F(FullLedgerTest, ItRefusesJobsInTimeAndTakesThemAgainOnceSomeAreDeleted) {
  found(5);
  int entries = 0;
  ASSERT_TRUE(eventually([&] {
    const auto status = member(voters_[0]).probe().status;
    if (status && status->database_in_use < kQuota * 0.8) {
      cluster_->ledger().commit({.puts = {{fmt::format("junk/{}", ++entries), junk_}}});
    }
    return !has_room();
  }));
  EXPECT_TRUE(eventually([&] { return cluster_->ledger().get(kLedgerShareKey).has_value(); }));
  ASSERT_TRUE(writers_->progress());
  const Revision last = write({.prefix_deletes = {"junk/"}});
  member(voters_[0]).compact(last);  // As etcd would, in a minute or two.
  EXPECT_TRUE(eventually([&] { return has_room(); }));
  EXPECT_TRUE(eventually([&] { return !cluster_->ledger().get(kLedgerShareKey); }));
}

TEST_F(FullLedgerTest, ItOutlivesEtcdsAlarmAndAPowerCutDuringIt) {
  found(5);
  const std::size_t leader = voters_[0];
  cluster_->signal_node_alone(leader, SIGSTOP);
  ASSERT_TRUE(eventually([&] {
    for (int i = 0; i < 4; ++i) cluster_->ledger().commit({.puts = {{"junk", junk_}}});
    return std::ranges::any_of(voters_, [&](std::size_t node) {
      const auto status = member(node).probe().status;
      return (status && status->out_of_space) ||
             log(node).find("out of space") != std::string::npos;
    });
  }));
  cluster_->kill(cluster_->all());
  cluster_->start(cluster_->all());
  ASSERT_TRUE(writers_->progress());
  cluster_->settle();
}

}  // namespace
}  // namespace harrow
