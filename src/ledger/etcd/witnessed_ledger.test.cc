// Real members and no membership manager, so that a damaged one stays.
#include "ledger/etcd/witnessed_ledger.h"

#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <map>

#include "base/rest.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/etcd/member_client.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"

namespace harrow {
namespace {

class WitnessTest : public testing::Test {
 protected:
  explicit WitnessTest(std::size_t members = 3) : nodes_(random_loopback_addresses(members)) {}

  void start(std::size_t member, EtcdLaunch::Mode mode) {
    Members members;
    for (const Address& node : nodes_) members.push_back({.node = node, .tag = 7});
    const Address& node = nodes_[member];
    processes_.try_emplace(member, EtcdLaunch{mode, folder(node), node, members},
                           ledger_credentials("test", node.ip));
  }

  void SetUp() override {
    for (std::size_t i = 0; i < nodes_.size(); ++i) start(i, EtcdLaunch::Mode::kFound);
    ASSERT_TRUE(eventually([&] { return ledger_.commit({}).committed(); }));
  }

  Path folder(const Address& node) const { return root_.path() / node.text(); }

  // Afterwards the first member alone has rejected the write of "job".
  void split_history() {
    sound_.commit_or_throw({.puts = {{"guard", "a rotting value"}}});
    const Path database = etcd_data_in(folder(nodes_[0])) / "member" / "snap" / "db";
    ASSERT_TRUE(eventually([&] {
      const std::string content = read_file(database);
      std::fstream file(database, std::ios::in | std::ios::out | std::ios::binary);
      for (auto at = content.find("rotting"); at != std::string::npos;
           at = content.find("rotting", at + 1)) {
        file.seekp(at).put('R').flush();
      }
      // Until its own sync has ended, etcd still serves the entry from memory.
      return !damaged_.commit({.puts = {{"other"}}, .reads = {"guard"}}).decided();
    }));
    const Transaction write{.conditions = {value_is("guard", "a rotting value")},
                            .puts = {{"job", "accepted"}}};
    ASSERT_TRUE(sound_.commit(write).committed());
    ASSERT_FALSE(damaged_.get("job"));
  }

  TemporaryFolder root_;
  const std::vector<Address> nodes_;
  Gateway gateway_{ledger_credentials("test", nodes_[0].ip)};
  std::map<std::size_t, EtcdProcess> processes_;
  EtcdLedger damaged_{gateway_, {nodes_[0]}};
  EtcdLedger sound_{gateway_, {nodes_[1]}};
  EtcdLedger members_{gateway_, nodes_};
  WitnessedLedger ledger_{members_};
};

TEST_F(WitnessTest, AMemberWithAHistoryOfItsOwnIsNeverBelieved) {
  ASSERT_NO_FATAL_FAILURE(split_history());
  for (const std::vector<Address>& order : {nodes_, {nodes_[1], nodes_[0], nodes_[2]}}) {
    members_.set_voters(order);
    EXPECT_TRUE(ledger_.get("job"));
    EXPECT_TRUE(members_.take_doubt());
    members_.set_voters(order);
    EXPECT_EQ(ledger_.read_page({.prefix = "job", .limit = 1}).entries.size(), 1u);
  }

  // It alone would take this write.
  sound_.commit_or_throw({.puts = {{"other"}}});
  members_.set_voters(nodes_);
  const Transaction again{.conditions = {absent("job")}, .puts = {{"job", "a second time"}}};
  EXPECT_FALSE(ledger_.commit(again).committed());
  EXPECT_EQ(ledger_.get("job").value_or(Entry{}).value, "accepted");
}

TEST_F(WitnessTest, WitnessesThatAreAskedAtOnceOutvoteADamagedMember) {
  ASSERT_NO_FATAL_FAILURE(split_history());
  members_.set_cluster_size(4096);
  for (const std::vector<Address>& order : {nodes_, {nodes_[1], nodes_[0], nodes_[2]}}) {
    members_.set_voters(order);
    EXPECT_TRUE(ledger_.get("job"));
    EXPECT_TRUE(members_.take_doubt());
  }
}

TEST_F(WitnessTest, AMemberToWhichTwoQuestionsTurnIsOneWitness) {
  members_.set_cluster_size(4096);
  members_.set_voters({random_loopback_addresses(1)[0], nodes_[0]});
  EXPECT_THROW(ledger_.get("key"), Unavailable);
}

TEST_F(WitnessTest, KeysThatKeepChangingRaiseNoDoubt) {
  const std::jthread writer([&](std::stop_token stop) {
    while (!stop.stop_requested()) ledger_.commit({.puts = {{"busy"}}, .reads = {"busy"}});
  });
  for (int i = 0; i < 100; ++i) {
    ledger_.get("busy");
    ledger_.scan("busy", [](Entry) {});
  }
  EXPECT_FALSE(members_.take_doubt());
}

// It answers before any timeout, as one behind a link that loses packets does.
TEST_F(WitnessTest, ASlowWitnessIsAskedLast) {
  EXPECT_TRUE(eventually([&] {
    const auto second = MemberClient(gateway_, nodes_[1]).probe().status;
    const std::size_t slow = second && second->leads() ? 2 : 1;
    members_.set_voters({nodes_[0], nodes_[slow], nodes_[3 - slow]});
    {
      const pid_t etcd = processes_.at(slow).pid();
      kill(etcd, SIGSTOP);
      const std::jthread waking([&] {
        rest(Seconds(0.7), {});
        kill(etcd, SIGCONT);
      });
      ledger_.get("key");
    }
    EtcdLedger::Route route{.except = {nodes_[0]}};
    members_.read_page({.prefix = "key", .limit = 1}, route);
    return route.answered != nodes_[slow];
  }));
}

TEST_F(WitnessTest, RenewalsInTurnNeedTwoMembers) {
  const LeaseId lease = members_.grant_lease(std::chrono::seconds(300));
  EXPECT_TRUE(members_.renew_lease_in_turn(lease, 2));
  EXPECT_TRUE(members_.renew_lease_in_turn(lease, 2));
  members_.set_voters({nodes_[0], random_loopback_addresses(1)[0]});
  EXPECT_TRUE(members_.renew_lease(lease));
  EXPECT_THROW(members_.renew_lease_in_turn(lease, 2), Unavailable);
}

TEST_F(WitnessTest, OneMembersWordIsNoAnswerUnlessItIsTheOnlyMember) {
  members_.set_voters({nodes_[0], random_loopback_addresses(1)[0]});
  EXPECT_EQ(ledger_.commit({.puts = {{"key"}}}).verdict, Verdict::kUnknown);
  EXPECT_TRUE(ledger_.lacks_witness());
  members_.set_voters({nodes_[0]});
  EXPECT_TRUE(ledger_.get("key"));
  EXPECT_FALSE(ledger_.lacks_witness());
}

// The first two of five members are damaged alike, and calls begin with them.
class TwoBadDisksTest : public WitnessTest {
 protected:
  TwoBadDisksTest() : WitnessTest(5) {}

  // Flips a bit at `offset` from each occurrence of `text`, while the member is stopped.
  void damage_two(const std::string& text, std::size_t offset) {
    for (const std::size_t member : {0, 1}) {
      const Path database = etcd_data_in(folder(nodes_[member])) / "member" / "snap" / "db";
      ASSERT_TRUE(eventually([&] { return read_file(database).find("rotting") != text.npos; }));
      processes_.erase(member);
      const std::string sound = read_file(database);
      std::string bytes = sound;
      for (auto at = sound.find(text); at != text.npos; at = sound.find(text, at + 1)) {
        bytes[at + offset] ^= 1;
      }
      write_file_durably(database, bytes);
    }
    for (const std::size_t member : {0, 1}) start(member, EtcdLaunch::Mode::kResume);
    for (const Address& node : nodes_) {
      ASSERT_TRUE(eventually([&] { return EtcdLedger(gateway_, {node}).commit({}).committed(); }));
    }
  }

  void write(const Transaction& transaction) {
    ASSERT_TRUE(eventually([&] { return others_.commit(transaction).decided(); }));
  }

  // What the ledger first answers, when each try begins with the members in this order.
  template <typename Ask>
  auto answer(const std::vector<std::size_t>& order, Ask ask) {
    std::vector<Address> voters;
    for (const std::size_t member : order) voters.push_back(nodes_[member]);
    std::optional<decltype(ask())> answer;
    eventually([&] { return members_.set_voters(voters), answer = ask(), true; });
    return answer.value();
  }

  const std::vector<std::vector<std::size_t>> orders_{
      {0, 1, 2, 3, 4}, {0, 2, 1, 3, 4}, {2, 0, 1, 3, 4}, {2, 3, 0, 1, 4}};
  EtcdLedger others_{gateway_, {nodes_[2], nodes_[3], nodes_[4]}};
};

TEST_F(TwoBadDisksTest, MembersThatSkipWritesHideNoneFromAReadOrAScan) {
  write({.puts = {{"job/1"}, {"job/2", "old"}, {"guard", "a rotting value"}}});
  const std::string index = "consistent_index";
  ASSERT_NO_FATAL_FAILURE(damage_two(index, index.size() + 3));
  write({.puts = {{"job/2", "new"}, {"accepted"}}});
  for (const auto& order : orders_) {
    EXPECT_TRUE(answer(order, [&] { return ledger_.get("accepted").has_value(); }));
    // All five agree on the first page.
    const auto last_of_scan = [&] {
      std::string last;
      ledger_.scan(
          "job/", [&](Entry entry) { last = entry.value; }, 1);
      return last;
    };
    EXPECT_EQ(answer(order, last_of_scan), "new");
    const auto verdict_on_absence = [&] {
      return ledger_.commit({.conditions = {absent("accepted")}}).verdict;
    };
    if (order == orders_[0]) {
      EXPECT_NE(answer(order, verdict_on_absence), Verdict::kCommitted);
    }
  }
}

TEST_F(TwoBadDisksTest, MembersThatJudgeAConditionWronglyGiveNoVerdict) {
  write({.puts = {{"guard", "a rotting value"}}});
  ASSERT_NO_FATAL_FAILURE(damage_two("rotting", 0));
  int jobs = 0;
  const Condition holds = value_is("guard", "a rotting value");
  for (const auto& order : orders_) {
    const std::string job = fmt::format("job/{}", ++jobs);
    const auto verdict = [&](const Transaction& transaction) {
      return answer(order, [&] { return ledger_.commit(transaction).verdict; });
    };
    EXPECT_NE(verdict({.conditions = {holds}, .puts = {{job}}}), Verdict::kRejected);
    write({.conditions = {holds}, .puts = {{job}}});
    EXPECT_NE(verdict({.conditions = {absent(job)}, .puts = {{"other"}}}), Verdict::kCommitted);
    EXPECT_TRUE(answer(order, [&] { return ledger_.get(job).has_value(); }));
  }
  // They now count revisions ahead of the others.
  for (int i = 0; i < 20; ++i) write({.conditions = {absent("job/1")}, .puts = {{"phantom"}}});
  const Revision now = answer(orders_[0], [&] { return others_.commit_or_throw({}).revision; });
  for (const auto& order : orders_) {
    EXPECT_FALSE(answer(order, [&] { return ledger_.get("phantom").has_value(); }));
    EXPECT_EQ(answer(order, [&] { return ledger_.scan("none", [](Entry) {}); }), now);
    const auto place_of_id = [](Ledger& ledger) { return new_job_id(ledger).value.substr(0, 12); };
    EXPECT_EQ(answer(order, [&] { return place_of_id(ledger_); }),
              answer(order, [&] { return place_of_id(others_); }));
  }
}

TEST_F(TwoBadDisksTest, ThreeMembersAreEnoughAndTwoAreNot) {
  const LeaseId lease = members_.grant_lease(std::chrono::seconds(300));
  processes_.erase(0);
  processes_.erase(1);
  EXPECT_TRUE(eventually([&] { return ledger_.commit({.puts = {{"key"}}}).committed(); }));
  EXPECT_TRUE(answer(orders_[0], [&] { return ledger_.get("key").has_value(); }));
  const Transaction again{.conditions = {absent("key")}, .puts = {{"key"}}};
  EXPECT_EQ(answer(orders_[0], [&] { return ledger_.commit_or_throw(again).verdict; }),
            Verdict::kRejected);
  members_.set_voters(
      {nodes_[0], nodes_[1], nodes_[2], nodes_[3], random_loopback_addresses(1)[0]});
  EXPECT_THROW(ledger_.get("key"), Unavailable);
  EXPECT_TRUE(ledger_.lacks_witness());
  const auto renew_thrice = [&] {
    for (int i = 0; i < 3; ++i) members_.renew_lease_in_turn(lease, ledger_.witnesses_needed());
  };
  EXPECT_THROW(renew_thrice(), Unavailable);
}

}  // namespace
}  // namespace harrow
