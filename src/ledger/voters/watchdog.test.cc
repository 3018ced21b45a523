// Real etcd members that are alive but useless, under a load of writes.
#include <gmock/gmock.h>

#include <csignal>
#include <list>

#include "ledger/etcd/member_client.h"
#include "ledger/nodes/membership.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/slow_disk.h"
#include "ledger/testing/test_cluster.h"
#include "ledger/testing/writers.h"

namespace harrow {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using Nodes = TestCluster::Nodes;

// While a sync of the database hangs, nothing is applied, but Raft and its heartbeats go on.
constexpr char kDatabase[] = "/member/snap/db";
// While a sync of the log hangs, Raft stands still, but the member answers as if all were well.
constexpr char kLog[] = "/member/wal/";
constexpr char kEveryFile[] = "/";
constexpr Seconds kForGood{3600};

class WatchdogTest : public testing::Test {
 protected:
  void found(std::size_t nodes) {
    cluster_.emplace(std::vector<std::string>(nodes, "host"));
    cluster_->start(cluster_->all());
    voters_ = cluster_->settle();
    ASSERT_TRUE(eventually([&] {
      for (const NodeStatus& node : read_all_nodes(cluster_->ledger())) {
        if (node.voter) pids_[node.profile.address] = node.etcd_pid;
      }
      return pids_.size() == voters_.size();
    }));
    founding_ = members();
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

  Members members() { return decode<Roster>(cluster_->ledger().get(kRosterKey)->value).members; }
  pid_t etcd_of(std::size_t node) { return pids_.at(cluster_->address(node).text()); }

  void hold_up(std::size_t node, const char* files, Seconds delay) {
    disks_.emplace_back(etcd_of(node), files, delay);
  }

  // The members of these nodes end, others take their places, and no other member is touched.
  void expect_replaced(const Nodes& useless) {
    const auto stays = [&](std::size_t node) {
      return find_member(members(), find_member(founding_, cluster_->address(node))->id) != nullptr;
    };
    ASSERT_TRUE(eventually([&] { return std::ranges::none_of(useless, stays); }));
    cluster_->settle();
    for (const std::size_t node : voters_) {
      const bool sound = std::ranges::count(useless, node) == 0;
      EXPECT_TRUE(eventually([&] { return (kill(etcd_of(node), 0) == 0) == sound; })) << node;
    }
  }

  std::optional<TestCluster> cluster_;
  std::optional<Writers> writers_;
  std::list<SlowDisk> disks_;
  Nodes voters_;  // The leader first.
  Members founding_;
  std::map<std::string, pid_t> pids_;
};

TEST_F(WatchdogTest, ALeaderAndAFollowerThatApplyNothingAreReplaced) {
  found(5);
  hold_up(voters_[0], kDatabase, kForGood);
  hold_up(voters_[1], kDatabase, kForGood);
  expect_replaced({voters_[0], voters_[1]});
}

TEST_F(WatchdogTest, ALeaderWhoseLogHangsAndAFollowerStoppedWithoutItsNodeAreReplaced) {
  found(7);
  hold_up(voters_[0], kLog, kForGood);
  kill(etcd_of(voters_[1]), SIGSTOP);
  expect_replaced({voters_[0], voters_[1]});
}

// Each sync is shorter than an election's timeout, so Raft sees nothing wrong.
TEST_F(WatchdogTest, ALeaderOnASlowDiskGivesWayToAnotherNode) {
  found(6);
  hold_up(voters_[0], kEveryFile, Seconds(0.9));
  expect_replaced({voters_[0]});
  EXPECT_THAT(cluster_->settle(), Not(Contains(voters_[0])));
}

// A hung disk can take the node with it. The old leader then claims to lead for good.
TEST_F(WatchdogTest, TheLeaderReplacesMembersThatAnswerButApplyNothingIfTheirNodesCannot) {
  found(7);
  const Nodes hung = {voters_[0], voters_[1]};
  for (const std::size_t node : hung) {
    cluster_->signal_node_alone(node, SIGSTOP);
    hold_up(node, kLog, kForGood);
  }
  for (const std::size_t node : hung) {
    EXPECT_TRUE(eventually([&] { return !find_member(members(), cluster_->address(node)); }));
  }
  cluster_->settle();
}

TEST_F(WatchdogTest, AHungLeaderOfOnlyThreeIsStoppedOnceTheLedgerCanRestart) {
  found(5);
  const Nodes away = {voters_[3], voters_[4]};
  cluster_->kill(away);
  // So that no successor can be appointed before the fault takes hold.
  hold_up(voters_[0], kDatabase, kForGood);
  Gateway gateway(ledger_credentials(kTestSecret, "127.0.0.1"));
  MemberClient leader(gateway, cluster_->address(voters_[0]));
  ASSERT_TRUE(eventually([&] { return !leader.probe().status; }));
  cluster_->start(away);
  ASSERT_TRUE(eventually([&] { return kill(etcd_of(voters_[0]), 0) != 0; }));
  cluster_->settle();
  EXPECT_THAT(read_file(cluster_->folder(voters_[0]) += ".log"), HasSubstr("it has hung"));
}

}  // namespace
}  // namespace harrow
