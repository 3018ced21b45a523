#include "node/accept/node_recall.h"

#include <gtest/gtest.h>

#include "ledger/memory_ledger.h"
#include "ledger/nodes/full_disks.h"

namespace harrow {
namespace {

TEST(NodeRecall, AnIdleNodeWhoseDiskIsFullIsNoReasonToTurnASubmissionAway) {
  MemoryLedger ledger;
  const LiveNode idle = register_node(ledger, {.id = {"idle"}, .memory_cap = 64 * MiB},
                                      ledger.grant_lease(std::chrono::seconds(10)));
  EXPECT_TRUE(many_could_plan(ledger, 20 * MiB));
  FullDiskMark(ledger).set(idle, 0);
  EXPECT_FALSE(many_could_plan(ledger, 20 * MiB));
}

}  // namespace
}  // namespace harrow
