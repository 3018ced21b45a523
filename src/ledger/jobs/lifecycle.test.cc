#include "ledger/jobs/lifecycle.h"

#include <gtest/gtest.h>

#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/testing/test_ledger.h"

namespace harrow {
namespace {

class JobLifecycle : public testing::Test {
 protected:
  JobId create(std::string id, std::string owner, std::string key) {
    NewJob job;
    job.idempotency_key = key;
    job.record.id = {id};
    job.record.owner = owner;
    return create_job(ledger_, job);
  }

  std::vector<BlobEntry> blobs() { return read_blobs_after(ledger_, "", 10); }

  TestLedger etcd_;
  Ledger& ledger_ = etcd_.ledger();
};

TEST_F(JobLifecycle, OneOwnersKeyMakesOneJob) {
  EXPECT_EQ(create("first", "ann", "key").value, "first");
  EXPECT_EQ(create("first", "ann", "key").value, "first");
  EXPECT_EQ(create("second", "ann", "key").value, "first");
  EXPECT_EQ(create("third", "bob", "key").value, "third");
  EXPECT_EQ(read_unfinished_jobs(ledger_).size(), 2u);
}

TEST_F(JobLifecycle, ACallMakesOneJobEvenIfThatIsDeletedMeanwhile) {
  const auto attempt = [&](std::string id) {
    return create_job(ledger_, {.record = {.id = {id}}, .idempotency_key = "key", .call = "call"});
  };
  const JobId job = attempt("first");
  cancel_job(ledger_, job);
  ASSERT_TRUE(delete_job(ledger_, job));
  EXPECT_EQ(attempt("late"), job);
  EXPECT_TRUE(read_unfinished_jobs(ledger_).empty());
}

TEST_F(JobLifecycle, JobsAreListedAFewAtATimeInTheOrderOfTheirSubmission) {
  std::vector<JobId> created, listed;
  for (int i = 0; i < 300; ++i) created.push_back(create(new_job_id(ledger_).value, "ann", ""));
  int pages = 0;
  for (std::optional<JobId> after = JobId{}; after; ++pages) {
    after = list_jobs_after(
        ledger_, *after, [](const JobRecord&) { return true; },
        [&](const JobStatus& job) { listed.push_back(job.record.id); });
  }
  EXPECT_EQ(listed, created);
  EXPECT_GT(pages, 1);
}

TEST_F(JobLifecycle, AJobEndsOnceAndThenNeedsOnlyItsResult) {
  const JobId job = create("job", "ann", "key");
  const BlobEntry leaves = blobs().at(0);
  EXPECT_FALSE(delete_job(ledger_, job));

  const JobResult result{.mantissa = {.blob = BlobRecord{.holders = {NodeId{"old"}}}}};
  ASSERT_TRUE(ledger_.commit(ending(job, {JobState::kDone, "", {}, result})).committed());
  cancel_job(ledger_, job);
  const Condition in_office = absent("role"), deposed = created_at("role", 1);
  EXPECT_FALSE(replace_holders(ledger_, leaves, {}, {in_office}));
  ASSERT_EQ(blobs().size(), 1u);
  EXPECT_FALSE(replace_holders(ledger_, blobs()[0], {NodeId{"new"}}, {deposed}));
  EXPECT_TRUE(replace_holders(ledger_, blobs()[0], {NodeId{"new"}}, {in_office}));
  const JobStatus status = *read_job_status(ledger_, job);
  EXPECT_EQ(status.state, JobState::kDone);
  EXPECT_EQ(status.result->mantissa.blob->holders.at(0).value, "new");

  EXPECT_TRUE(delete_job(ledger_, job));
  std::vector<std::string> left;
  ledger_.scan("jobs/", [&](Entry entry) { left.push_back(entry.key + entry.value); });
  const std::string shared = job_keys::freeing_of(job_keys::idempotency("ann", "key"));
  EXPECT_EQ(left, (std::vector{job_keys::deleted(job), shared}));
}

TEST_F(JobLifecycle, AGangIsShownOnlyWhileTheJobHasAllItsMembers) {
  const JobId job = create("job", "ann", "key");
  const NodeRef first{NodeId{"first"}}, second{NodeId{"second"}};
  const std::vector<GangStatus> gangs{{.members = {first.id, second.id}}};
  const auto lend = [&](const Loan& loan) {
    ledger_.commit_or_throw(
        {.puts = {{job_keys::gangs(job), encode(gangs)}, {job_keys::loan(job), encode(loan)}}});
  };

  ledger_.commit_or_throw({.puts = {{job_keys::coordinated(job), ""}}});
  lend({.coordinator = first, .nodes = {{.node = first}}, .recalled = {second}});
  EXPECT_EQ(read_job_status(ledger_, job)->gangs, gangs);
  EXPECT_EQ(read_jobs_by_node(ledger_).size(), 2u);

  // The coordinator has died, so nobody has rewritten the list.
  lend({.nodes = {{.node = second}}});
  EXPECT_TRUE(read_job_status(ledger_, job)->gangs.empty());
  EXPECT_TRUE(read_jobs_by_node(ledger_).empty());
}

}  // namespace
}  // namespace harrow
