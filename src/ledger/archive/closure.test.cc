#include "ledger/archive/closure.h"

#include <gtest/gtest.h>

#include "ledger/durable_ledger.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"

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

}  // namespace
}  // namespace harrow::archive
