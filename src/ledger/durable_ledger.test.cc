#include "ledger/durable_ledger.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "ledger/archive/keys.h"
#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "ledger/roster.h"

namespace harrow {
namespace {

const Transaction kWrite{.conditions = {absent("key")}, .puts = {{"key", "v"}}, .reads = {"key"}};
const Transaction kRecovery{.puts = {{kGrowingKey, encode<std::uint32_t>(1)}}};
const Transaction kFourthVoter{.deletes = {kGrowingKey}};

TEST(DurableLedger, WhileTheLedgerGrowsItIsReadButNotChanged) {
  MemoryLedger members;
  DurableLedger ledger(members, kFullSet);
  ASSERT_TRUE(ledger.commit({.puts = {{"old", "v"}}}).committed());
  members.commit(kRecovery);
  for (const Transaction& write : {kWrite, {.deletes = {"old"}}, {.prefix_deletes = {"o"}}}) {
    const Outcome outcome = ledger.commit(write);
    EXPECT_EQ(outcome.verdict, Verdict::kNotSent);
    EXPECT_THAT(outcome.reason, testing::HasSubstr("only 1 of its 5 voters"));
  }
  EXPECT_TRUE(ledger.get("old"));
  EXPECT_FALSE(ledger.get("key"));

  members.commit(kFourthVoter);
  for (const Verdict verdict : {Verdict::kCommitted, Verdict::kRejected}) {
    const Outcome outcome = ledger.commit(kWrite);
    EXPECT_EQ(outcome.verdict, verdict);
    EXPECT_EQ(outcome.reads, Reads{members.get("key")});
  }
}

TEST(DurableLedger, AClosedClusterKeepsItsBooksButChangesNoJob) {
  MemoryLedger members;
  DurableLedger ledger(members, kFullSet);
  Transaction change = kWrite;
  change.puts.push_back(archive::due_mark(archive::subject_of({"j1"})));
  members.commit({.puts = {{kClosedKey, ""}}});
  const Outcome outcome = ledger.commit(change);
  EXPECT_EQ(outcome.verdict, Verdict::kNotSent);
  EXPECT_THAT(outcome.reason, testing::HasSubstr("closed"));
  EXPECT_FALSE(ledger.get("key"));
  EXPECT_FALSE(ledger.commit({.puts = {{job_keys::progress({"j1"}), "v"}}}).decided());
  EXPECT_TRUE(ledger.commit({.puts = {{job_keys::loan({"j1"}), "v"}}}).committed());

  members.commit({.deletes = {kClosedKey}});
  const Outcome later = ledger.commit(change);
  EXPECT_TRUE(later.committed());
  EXPECT_EQ(later.reads, Reads{members.get("key")});
}

TEST(DurableLedger, TooFewFoundersTakeNoWriteBeforeTheirFirstRoster) {
  MemoryLedger members;
  DurableLedger ledger(members, 3);
  EXPECT_EQ(ledger.commit(kWrite).verdict, Verdict::kNotSent);
  members.commit({.puts = {{kRosterKey, encode(Roster{})}}});
  EXPECT_TRUE(ledger.commit(kWrite).committed());
}

}  // namespace
}  // namespace harrow
