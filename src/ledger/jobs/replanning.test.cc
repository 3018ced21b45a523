#include "ledger/jobs/replanning.h"

#include <gmock/gmock.h>

#include "ledger/archive/snapshot.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

// Its three runs have left a doubt.
class NeedOfAPlan : public testing::Test {
 protected:
  NeedOfAPlan() {
    create_job(ledger_, {.record = {.id = job_,
                                    .owner = "ann",
                                    .shape = {.slice_steps = 10, .runs = 3, .work = Seconds{1}},
                                    .submission = StoredSubmission{.if_in_doubt = kExact}},
                         .submission = {.size = 77},
                         .storage = 100});
    Progress progress;
    progress.steps_done = 30;
    progress.need = {PlanNeed::Cause::kDoubt, kExact};
    ledger_.commit({.puts = {{job_keys::progress(job_), encode(progress)},
                             {job_keys::sum(job_, 0), encode(Content{})}}});
  }

  PlanWanted wanted() { return read_plan_wanted(ledger_, job_).value(); }
  JobStatus status() { return read_job_status(ledger_, job_).value(); }

  static constexpr PlanConstraints kExact{.exact = true};
  const NewPlan plan_{.stored = {.record = {.shape = {.slice_steps = 7, .work = Seconds{9}}},
                                 .plan = {digest(bytes_of("second"))}},
                      .storage = 20};
  MemoryLedger ledger_;
  const JobId job_ = new_job_id(ledger_);
};

TEST_F(NeedOfAPlan, IsAPauseWithAReason) {
  EXPECT_EQ(status().state, JobState::kPaused);
  EXPECT_THAT(status().reason, testing::HasSubstr("since 3 runs have left"));
}

TEST_F(NeedOfAPlan, IsEndedByOneTransactionOnly) {
  const PlanWanted read = wanted();
  ASSERT_TRUE(ledger_.commit(replacing_plan(read, plan_)).committed());
  EXPECT_FALSE(ledger_.commit(replacing_plan(read, plan_)).committed());
  EXPECT_FALSE(ledger_.commit(refusing_plan(read, Refused("no"))).committed());
  EXPECT_FALSE(read_plan_wanted(ledger_, job_));
  EXPECT_FALSE(ledger_.get(job_keys::sum(job_, 0)));
  EXPECT_EQ(status().record.owner, "ann");
  EXPECT_EQ(status().progress.first_attempt.steps, 30);
  EXPECT_EQ(decode_entry<Bytes>(ledger_.get(job_keys::storage(job_))), 100 + 20);
}

TEST_F(NeedOfAPlan, ThatNoPlanMeetsLeavesTheSumsAndIsNotRaisedAgain) {
  ASSERT_TRUE(ledger_.commit(refusing_plan(wanted(), Refused("no"))).committed());
  EXPECT_TRUE(ledger_.get(job_keys::sum(job_, 0)));
  EXPECT_FALSE(status().progress.need);
  EXPECT_FALSE(status().record.submission->if_in_doubt);
}

TEST_F(NeedOfAPlan, IsNeverEndedByACauseThatMayPass) {
  EXPECT_THROW(refusing_plan(wanted(), NotNow("a planner has crashed")), Bug);
}

TEST_F(NeedOfAPlan, ThatFollowsTheClusterDeletesNoWork) {
  PlanWanted read = wanted();
  for (const auto cause : {PlanNeed::Cause::kShrunk, PlanNeed::Cause::kStranded}) {
    read.progress.need = {cause};
    EXPECT_THROW(replacing_plan(read, plan_), Bug);
  }
  const Attempt old{.shape = {.work = Seconds{100}}, .share_left = 0.5};
  Attempt fresh{.shape = {.work = Seconds{200}}, .following = {.key_offset = 1}, .share_left = 0.3};
  Transaction change;
  EXPECT_THROW(dropping_overtaken(job_, old, fresh, change), Bug);
  fresh.share_left = 0.2;
  dropping_overtaken(job_, old, fresh, change);
  const std::string own = job_keys::sum(job_, job_keys::kKeyOffsetUnit);
  change.puts = {{own, encode(Content{})}};
  ledger_.commit(change);
  EXPECT_FALSE(ledger_.get(job_keys::sum(job_, 0)));
  EXPECT_TRUE(ledger_.get(own));
}

TEST_F(NeedOfAPlan, OfAnOutdatedOneCountsOnlyWhatWasDoneOrFailsTheJob) {
  PlanWanted read = wanted();
  read.progress.need = {PlanNeed::Cause::kOutdated};
  read.progress.steps_done = 12;
  const FirstAttempt earlier =
      carried_over(read.progress, read.record.shape, plan_.stored.record.shape).first_attempt;
  EXPECT_EQ(earlier.steps, 12);
  EXPECT_EQ(earlier.runs, 0);
  ASSERT_TRUE(ledger_.commit(refusing_plan(read, Refused("it is too large"))).committed());
  EXPECT_EQ(status().state, JobState::kFailed);
  EXPECT_THAT(status().reason, testing::HasSubstr("it is too large"));
}

TEST_F(NeedOfAPlan, RevivesNoCancelledJob) {
  const PlanWanted read = wanted();
  cancel_job(ledger_, job_);
  EXPECT_FALSE(ledger_.commit(replacing_plan(read, plan_)).committed());
  EXPECT_FALSE(read_plan_wanted(ledger_, job_));
  EXPECT_EQ(status().state, JobState::kCancelled);
}

TEST_F(NeedOfAPlan, TheArchiveHasTheSubmissionUnderEitherPlan) {
  for (const std::uint32_t plans : {1, 2}) {
    if (plans == 2) ledger_.commit(replacing_plan(wanted(), plan_));
    const auto saved = archive::read_standings(ledger_, {archive::subject_of(job_)}).at(0).snapshot;
    archive::check_snapshot(saved);
    MemoryLedger other;
    archive::put_back(other, saved);
    EXPECT_EQ(decode_entry<BlobRecord>(other.get(job_keys::submission_blob(job_)))->size, 77);
    EXPECT_EQ(read_job_status(other, job_)->record.submission->plans, plans);
  }
}

}  // namespace
}  // namespace harrow
