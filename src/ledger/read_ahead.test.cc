#include "ledger/read_ahead.h"

#include <gtest/gtest.h>

#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

TEST(ReadAhead, ServesWhatItFetchedOrWroteJustAsTheLedgerHasIt) {
  MemoryLedger ledger;
  ledger.commit({.puts = {{"old", "1"}, {"gone", "1"}, {"unread", "1"}}});
  ReadAhead ahead(ledger);
  ahead.fetch({"old", "gone"});
  ahead.presume_unused("j7");
  ahead.commit({.puts = {{"old", "2"}, {"job/j7", "2"}, {"unread", "2"}}, .deletes = {"gone"}});
  const std::vector<std::string> keys{"old", "gone", "job/j7", "end/j7"};
  const Reads then = ledger.get_all(keys);

  ledger.commit({.puts = {{"old", "3"}, {"unread", "3"}}});
  EXPECT_EQ(ahead.get_all(keys), then);
  EXPECT_EQ(ahead.get("unread"), ledger.get("unread"));
}

TEST(ReadAhead, SeesAfreshAfterARejection) {
  MemoryLedger ledger;
  ReadAhead ahead(ledger);
  ahead.fetch({"key"});
  ahead.presume_unused("j7");
  ledger.commit({.puts = {{"key", "taken"}, {"job/j7", ""}}});
  EXPECT_FALSE(
      ahead.commit({.conditions = {absent("key")}, .puts = {{"key", "ours"}}}).committed());
  EXPECT_EQ(ahead.get("key").value().value, "taken");
  EXPECT_TRUE(ahead.get("job/j7"));
}

}  // namespace
}  // namespace harrow
