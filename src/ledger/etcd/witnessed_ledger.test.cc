// Three real members and no membership manager, so that a damaged one stays.
#include "ledger/etcd/witnessed_ledger.h"

#include <gmock/gmock.h>

#include <fstream>
#include <list>

#include "ledger/etcd/etcd_process.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"

namespace harrow {
namespace {

class WitnessTest : public testing::Test {
 protected:
  void SetUp() override {
    Members members;
    for (const Address& node : nodes_) members.push_back({.node = node, .tag = 7});
    for (const Address& node : nodes_) {
      processes_.emplace_back(EtcdLaunch{EtcdLaunch::Mode::kFound, folder(node), node, members},
                              ledger_credentials("test", node.ip));
    }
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
  const std::vector<Address> nodes_ = random_loopback_addresses(3);
  Gateway gateway_{ledger_credentials("test", nodes_[0].ip)};
  std::list<EtcdProcess> processes_;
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

TEST_F(WitnessTest, RenewalsInTurnNeedTwoMembers) {
  const LeaseId lease = members_.grant_lease(std::chrono::seconds(300));
  EXPECT_TRUE(members_.renew_lease_elsewhere(lease));
  EXPECT_TRUE(members_.renew_lease_elsewhere(lease));
  members_.set_voters({nodes_[0], random_loopback_addresses(1)[0]});
  EXPECT_TRUE(members_.renew_lease(lease));
  EXPECT_THROW(members_.renew_lease_elsewhere(lease), Unavailable);
}

TEST_F(WitnessTest, OneMembersWordIsNoAnswerUnlessItIsTheOnlyMember) {
  members_.set_voters({nodes_[0], random_loopback_addresses(1)[0]});
  EXPECT_EQ(ledger_.commit({.puts = {{"key"}}}).verdict, Verdict::kUnknown);
  EXPECT_TRUE(ledger_.lacks_witness());
  members_.set_voters({nodes_[0]});
  EXPECT_TRUE(ledger_.get("key"));
  EXPECT_FALSE(ledger_.lacks_witness());
}

}  // namespace
}  // namespace harrow
