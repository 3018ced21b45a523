#include "node/accept/rivals.h"

#include <gtest/gtest.h>

#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

TEST(Rivals, JobsCountWhileTheyArePlannedUnlessTheirNodeHasGone) {
  MemoryLedger ledger;
  const auto node = [&](std::string id) {
    return register_node(ledger, {.id = {id}}, ledger.grant_lease(std::chrono::seconds(10)));
  };
  const LiveNode first = node("a"), second = node("b"), third = node("c");
  create_job(ledger, {{.id = {"queued"}}});

  const Rivals of_first(ledger, first);
  EXPECT_EQ(of_first.count(), 1u);
  EXPECT_EQ(Rivals(ledger, second).count(), 2u);
  EXPECT_EQ(Rivals(ledger, third).count(), 2u);
  ledger.revoke_lease(first.lease);
  EXPECT_EQ(Rivals(ledger, third).count(), 1u);
}

}  // namespace
}  // namespace harrow
