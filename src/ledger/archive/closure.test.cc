#include "ledger/archive/closure.h"

#include <gtest/gtest.h>

#include "base/version.h"
#include "ledger/durable_ledger.h"
#include "ledger/format_key.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"
#include "ledger/roster.h"

namespace harrow::archive {
namespace {

TEST(Closure, ItsLatestChangeComesBackFromTheArchive) {
  MemoryLedger voters, recovered;
  DurableLedger lost(voters, kFullSet);
  const auto snapshot_of = [&](const Subject& subject) {
    return read_standings(lost, {subject}).front().snapshot;
  };
  const JobId job = create_job(lost, {.record = {.id = new_job_id(lost), .owner = "ann"}});
  lost.commit_or_throw(changing_closure(lost, false));
  EXPECT_EQ(list_subjects(lost, "", 9), std::vector{subject_of(job)});
  lost.commit_or_throw(changing_closure(lost, true));
  const Snapshot closed = snapshot_of(kClosure);
  lost.commit_or_throw(changing_closure(lost, false));
  EXPECT_EQ(list_subjects(lost, "", 1), std::vector<Subject>{kClosure});
  EXPECT_EQ(list_subjects(lost, kClosure, 9), std::vector{subject_of(job)});

  put_back(recovered, closed);
  EXPECT_TRUE(recovered.get(kClosedKey));
  put_back(recovered, snapshot_of(kClosure));
  put_back(recovered, closed);
  EXPECT_FALSE(recovered.get(kClosedKey));
}

TEST(Closure, NoChangeThatARecoveryHasMissedUndoesALaterOne) {
  for (const bool closed : {false, true}) {
    MemoryLedger lost, recovered;
    for (const bool each : {true, false, !closed})
      lost.commit_or_throw(changing_closure(lost, each));
    recovered.commit_or_throw(
        {.puts = {{kFormatKey, encode(own_version())}, {kRosterKey, encode(Roster{.era = 1})}}});
    recovered.commit_or_throw(changing_closure(recovered, closed));
    put_back(recovered, read_standings(lost, {kClosure}).front().snapshot);
    EXPECT_EQ(recovered.get(kClosedKey).has_value(), closed);
  }
}

}  // namespace
}  // namespace harrow::archive
