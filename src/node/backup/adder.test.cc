#include "node/backup/adder.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"

namespace harrow::backup {
namespace {

TEST(StagedWork, GoesOnceItsRestoreHasEndedWithoutAddingTheJob) {
  MemoryLedger ledger;
  const JobId abandoned{"j1"}, added{"j2"};
  for (const JobId& job : {abandoned, added}) {
    ledger.commit({.puts = {{kStaged + job.value, ""}, {job_keys::sum_blob(job, 0), ""}}});
  }
  ledger.commit({.puts = {{job_keys::record(added), ""}}});
  {
    const Turn turn(ledger, {});
    drop_staged_work_while(ledger, Turn::held_by_nobody());
    EXPECT_TRUE(ledger.get(job_keys::sum_blob(abandoned, 0)));
  }
  drop_staged_work_while(ledger, Turn::held_by_nobody());
  EXPECT_FALSE(ledger.get(job_keys::sum_blob(abandoned, 0)));
  EXPECT_TRUE(ledger.get(job_keys::sum_blob(added, 0)));
  EXPECT_EQ(ledger.read_page({.prefix = kStaged, .limit = 1}).total, 0);
}

}  // namespace
}  // namespace harrow::backup
