#include "node/accept/marks.h"

#include <gtest/gtest.h>

#include <atomic>

#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

// As while its leader is paused: writes get no answer, and may arrive later.
class PausableLedger : public MemoryLedger {
 public:
  Outcome commit(const Transaction& transaction) override {
    if (!paused || transaction.only_reads()) return MemoryLedger::commit(transaction);
    if (!first_held) first_held = transaction;
    return {.verdict = Verdict::kUnknown};
  }

  std::atomic<bool> paused = false;
  std::optional<Transaction> first_held;
};

class MarksTest : public testing::Test {
 protected:
  void await_removal() {
    for (int i = 0; i < 6000 && ledger.get("mark"); ++i) std::this_thread::sleep_for(Seconds{0.01});
    EXPECT_FALSE(ledger.get("mark"));
  }

  PausableLedger ledger;
  const LiveNode self =
      register_node(ledger, {.id = {"a"}}, ledger.grant_lease(std::chrono::seconds(10)));
  Marks marks{ledger};
};

TEST_F(MarksTest, ARemovalThatWasLostIsRepeated) {
  ASSERT_TRUE(marks.set(self, "mark", ""));
  ledger.paused = true;
  marks.remove(self.profile.id, "mark");
  EXPECT_TRUE(ledger.get("mark"));
  ledger.paused = false;
  await_removal();
  EXPECT_TRUE(marks.set(self, "next", ""));
}

TEST_F(MarksTest, ASettingThatArrivesAfterItsRemovalHasNoEffect) {
  ledger.paused = true;
  EXPECT_FALSE(marks.set(self, "mark", ""));
  ledger.paused = false;
  marks.remove(self.profile.id, "mark");
  ledger.commit(*ledger.first_held);
  EXPECT_FALSE(ledger.get("mark"));
}

TEST_F(MarksTest, NoneIsSetOnceTheLeaseHasEnded) {
  ledger.revoke_lease(self.lease);
  EXPECT_FALSE(marks.set(self, "mark", ""));
}

}  // namespace
}  // namespace harrow
