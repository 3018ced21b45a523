// Each test runs on etcd and on the ledger in memory, so that simulations can trust the latter.
#include "ledger/ledger.h"

#include <gmock/gmock.h>

#include <thread>

#include "ledger/memory_ledger.h"
#include "ledger/nodes/keys.h"
#include "ledger/nodes/live_nodes.h"
#include "ledger/roles/election.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/test_ledger.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using testing::ElementsAre;

class LedgerTest : public testing::TestWithParam<std::string> {
 protected:
  static void SetUpTestSuite() { etcd_ = std::make_unique<TestLedger>(); }
  static void TearDownTestSuite() { etcd_.reset(); }
  void SetUp() override { ledger_.commit_or_throw({.prefix_deletes = {""}}); }

  Revision put(const std::string& key, const std::string& value) {
    return ledger_.commit_or_throw({.puts = {{key, value}}}).revision;
  }

  LiveNode join(const std::string& name) {
    return register_node(ledger_, {.id = {name}}, ledger_.grant_lease(std::chrono::seconds(600)));
  }

  static inline std::unique_ptr<TestLedger> etcd_;
  MemoryLedger memory_;
  Ledger& ledger_ = GetParam() == "etcd" ? etcd_->ledger() : memory_;
};

INSTANTIATE_TEST_SUITE_P(Both, LedgerTest, testing::Values("etcd", "memory"),
                         [](const auto& test) { return test.param; });

TEST_P(LedgerTest, KeepsAnyBytes) {
  for (const std::string& value : {std::string(), std::string("\0\xff", 2), std::string("abc"),
                                   std::string("abcd"), std::string(2 * MiB, 'x')}) {
    const std::string key("k\0\xff", 3);
    const Revision revision = put(key, value);
    EXPECT_TRUE(ledger_.get(key)->value == value);
    EXPECT_EQ(ledger_.get(key)->modified, revision);
  }
  EXPECT_FALSE(ledger_.get("k"));
}

TEST_P(LedgerTest, AGlanceSoonShowsWhatAReadDoes) {
  put("a", "1");
  EXPECT_EQ(ledger_.glance_unless_absent({"a", "b"}), ledger_.get_all({"a", "b"}));
  EXPECT_TRUE(eventually([&] {
    return ledger_.glance({"b", "a"}) == ledger_.get_all({"b", "a"});
  }));
}

TEST_P(LedgerTest, ChangesAllOrNothingAndReadsEitherWay) {
  const Revision first = put("a", "1");
  const Revision second = put("a", "2");
  Transaction change{.conditions = {created_at("a", first), modified_at("a", first), absent("b")},
                     .puts = {{"b", "3"}},
                     .deletes = {"a"},
                     .reads = {"a", "b"}};
  Outcome outcome = ledger_.commit(change);
  EXPECT_EQ(outcome.verdict, Verdict::kRejected);
  EXPECT_THAT(outcome.reads, ElementsAre(Entry{"a", "2", first, second}, std::nullopt));

  change.conditions[1] = modified_at("a", second);
  outcome = ledger_.commit(change);
  EXPECT_EQ(outcome.verdict, Verdict::kCommitted);
  EXPECT_THAT(outcome.reads, ElementsAre(std::nullopt, Entry{"b", "3", second + 1, second + 1}));
}

TEST_P(LedgerTest, AnAbsentKeyHasNoValue) {
  put("empty", "");
  EXPECT_TRUE(ledger_.commit({.conditions = {value_is("empty", "")}}).committed());
  EXPECT_FALSE(ledger_.commit({.conditions = {value_is("absent", "")}}).committed());
  EXPECT_TRUE(ledger_.commit({.conditions = {modified_at("absent", 0)}}).committed());
}

TEST_P(LedgerTest, AScanSeesOneRevisionAcrossPages) {
  Transaction fill;
  for (std::size_t i = 0; i < kMaxOperations; ++i) fill.puts.push_back({fmt::format("p/{:04}", i)});
  ledger_.commit_or_throw(fill);
  const Revision before = put("p0", "just past the prefix");
  std::size_t seen = 0;
  const auto visit = [&](const Entry& entry) {
    if (seen == 0) ledger_.commit_or_throw({.prefix_deletes = {"p/"}});
    EXPECT_EQ(entry.key, fmt::format("p/{:04}", seen++));
  };
  EXPECT_EQ(ledger_.scan("p/", visit, 1000), before);
  EXPECT_EQ(seen, kMaxOperations);
  EXPECT_THAT(ledger_.read_page({}).entries, ElementsAre(testing::Field(&Entry::key, "p0")));
}

TEST_P(LedgerTest, ATransactionAtAllItsLimitsCommits) {
  Transaction full;
  for (std::size_t i = 0; i < kMaxOperations; ++i) {
    const std::string key = fmt::format("{:04}", i);
    full.conditions.push_back(absent(key));
    full.puts.push_back({key, std::string(kMaxTransactionBytes / kMaxOperations - 8, 'v')});
  }
  ASSERT_TRUE(eventually([&] { return ledger_.commit(full).decided(); }));
  EXPECT_TRUE(ledger_.get(full.puts.back().key));
}

TEST_P(LedgerTest, AWatchMissesNothingAfterItsRevision) {
  const Revision start = put("w/old", "");
  put("w/before", "");
  put("elsewhere", "");
  std::vector<std::string> seen;
  std::stop_source stop;
  const auto visit = [&](const std::vector<Change>& changes) {
    for (const auto& [kind, entry] : changes) {
      seen.push_back((kind == Change::Kind::kPut ? "+" : "-") + entry.key);
    }
    if (seen.size() == 1) ledger_.commit_or_throw({.deletes = {"w/old"}});
    if (seen.size() == 2) stop.request_stop();
  };
  ledger_.watch("w/", start, visit, stop.get_token());
  EXPECT_THAT(seen, ElementsAre("+w/before", "-w/old"));
}

TEST_P(LedgerTest, AnEndedLeaseTakesItsKeysAndAcceptsNoMore) {
  const LeaseId lease = ledger_.grant_lease(std::chrono::seconds(600));
  const Transaction put_it{.puts = {{"leased", "", lease}}};
  EXPECT_TRUE(ledger_.commit(put_it).committed());
  EXPECT_TRUE(ledger_.renew_lease(lease));
  ledger_.revoke_lease(lease);
  ledger_.revoke_lease(lease);
  EXPECT_FALSE(ledger_.renew_lease(lease));
  EXPECT_EQ(ledger_.commit(put_it).verdict, Verdict::kRejected);
  EXPECT_FALSE(ledger_.get("leased"));
}

TEST_P(LedgerTest, RacingIncrementsAreEachCountedOnce) {
  put("count", "0");
  std::vector<std::jthread> threads;
  for (int i = 0; i < 4; ++i) {
    threads.emplace_back([&] {
      for (int done = 0; done < 10;) {
        const Entry old = *ledger_.get("count");
        done += ledger_
                    .commit({.conditions = {modified_at("count", old.modified)},
                             .puts = {{"count", std::to_string(std::stoi(old.value) + 1)}}})
                    .committed();
      }
    });
  }
  threads.clear();
  EXPECT_EQ(ledger_.get("count")->value, "40");
}

TEST_P(LedgerTest, ARestartedNodeReplacesItsOldIncarnationAndLosesItsRole) {
  const LiveNode old = join("a");
  const LiveNode rival = join("b");
  const Tenure first = campaign(ledger_, "allocator", old);
  EXPECT_EQ(campaign(ledger_, "allocator", rival).holder, old.profile.id);
  EXPECT_TRUE(ledger_.commit({.conditions = {fence(first), still_live(old)}}).committed());

  const LiveNode restarted = join("a");
  EXPECT_GT(restarted.incarnation, old.incarnation);
  EXPECT_EQ(find_live_node(ledger_, {"a"}), restarted);
  EXPECT_THROW(campaign(ledger_, "allocator", old), Unavailable);
  EXPECT_GT(campaign(ledger_, "allocator", restarted).epoch, first.epoch);
  EXPECT_FALSE(ledger_.commit({.conditions = {fence(first)}}).committed());
  resign(ledger_, first);
  EXPECT_TRUE(find_tenure(ledger_, "allocator"));
}

TEST_P(LedgerTest, ADrainedVoterHoldsARoleOnlyWhileNoVoterStays) {
  const LiveNode first = join("a"), second = join("b"), successor = join("c");
  put(kVoterPrefix + "a", "");
  put(kVoterPrefix + "b", "");
  mark_as_draining(ledger_, {"a"});
  EXPECT_THROW(campaign(ledger_, "allocator", first), Unavailable);
  mark_as_draining(ledger_, {"b"});
  const Tenure stand_in = campaign(ledger_, "allocator", first);
  EXPECT_EQ(campaign(ledger_, "allocator", second).epoch, stand_in.epoch);
  EXPECT_EQ(campaign(ledger_, "allocator", first).epoch, stand_in.epoch);

  put(kVoterPrefix + "c", "");
  const Tenure lasting = campaign(ledger_, "allocator", successor);
  EXPECT_EQ(lasting.holder, successor.profile.id);
  EXPECT_FALSE(ledger_.commit({.conditions = {fence(stand_in)}}).committed());
  for (const LiveNode& rival : {first, join("d")}) {
    EXPECT_EQ(campaign(ledger_, "allocator", rival).epoch, lasting.epoch);
  }
}

TEST_P(LedgerTest, AnEvictedNodeLeavesTheViewButIsRemembered) {
  const LiveNode gone = join("a");
  const LiveNodes view(ledger_);
  const LiveNode staying = join("b");
  evict(ledger_, gone);
  const LiveNodes::Snapshot expected = {{staying.profile.id, staying}};
  EXPECT_TRUE(eventually([&] { return view.snapshot() && *view.snapshot() == expected; }));
  EXPECT_THAT(read_all_nodes(ledger_), ElementsAre(testing::Field(&NodeStatus::alive, false),
                                                   testing::Field(&NodeStatus::alive, true)));
}

}  // namespace
}  // namespace harrow
