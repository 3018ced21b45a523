#include "schedule/passing_on.h"

#include <gmock/gmock.h>

#include "base/version.h"
#include "ledger/archive/snapshot.h"
#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "schedule/coordinator/claim.h"

namespace harrow::schedule {
namespace {

TEST(PassingOn, AJobThatStepsBackKeepsItsNewestCheckpointWithItsOldPlan) {
  raise_active_format(kFormatOfKeptPlans);
  MemoryLedger ledger;
  const JobId job = new_job_id(ledger);
  const JobShape shape{.slice_steps = 100, .runs = 2, .gang_size = 10, .work = Seconds{1000}};
  const StoredSubmission submission{.following = Following{10, true}};
  create_job(ledger, {.record = {.id = job, .shape = shape, .submission = submission}});
  Progress progress;
  progress.need = {PlanNeed::Cause::kShrunk};
  // Its first run is done.
  const Manifest wide{.id = {job, {1}, 2}, .step = 80, .slot = 1};
  const Manifest narrow{.id = {job, {1}, 1}, .step = 60, .slot = 1 + kPlaceStride};
  ledger.commit({.puts = {{job_keys::progress(job), encode(progress)},
                          {job_keys::sum(job, 0), encode(Content{"sum"})},
                          {job_keys::done_tasks(job), encode(TaskSet{{{0, 1}}})},
                          {job_keys::checkpoint(job, wide.slot), encode(wide)},
                          {job_keys::checkpoint(job, narrow.slot), encode(narrow)}}});

  const PlanWanted wanted = read_plan_wanted(ledger, job).value();
  const NewPlan plan{.stored = {.record = {.shape = shape}, .plan = {digest(bytes_of("leaner"))}},
                     .following = Following{7, true}};
  const Heirs heirs{{wide.id, std::nullopt}, {narrow.id, Heir{.step = 60}}};
  ASSERT_TRUE(ledger.commit(stepping_back(ledger, wanted, plan, heirs)).committed());

  const Claim claim = claim_job(ledger, job, absent("no duty")).value();
  EXPECT_TRUE(claim.done.contains(0));
  EXPECT_TRUE(ledger.get(job_keys::sum(job, next_key_offset(wanted))));
  ASSERT_EQ(claim.manifests.size(), 1);
  EXPECT_EQ(claim.manifests.begin()->second.id, narrow.id);

  ASSERT_EQ(claim.progress.kept.size(), 1);
  EXPECT_NEAR(claim.progress.kept[0].share_left, 0.1, 1e-9);
  EXPECT_TRUE(ledger.get(job_keys::sum(job, 0)));
  const Manifests kept = read_manifests(ledger, job, 0);
  ASSERT_EQ(kept.size(), 1);
  EXPECT_EQ(kept.begin()->second.id, wide.id);

  const auto saved = archive::read_standings(ledger, {archive::subject_of(job)}).at(0).snapshot;
  archive::check_snapshot(saved);
  EXPECT_TRUE(saved.entries.contains(job_keys::plan_blob(job, wanted.plan)));
}

}  // namespace
}  // namespace harrow::schedule
