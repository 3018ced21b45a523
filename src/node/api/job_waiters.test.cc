#include "node/api/job_waiters.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>

#include "base/error.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

const Seconds kForEver = std::chrono::hours(1);

class BreakableLedger : public MemoryLedger {
 public:
  Outcome commit(const Transaction& transaction) override {
    checks += transaction.reads == std::vector<std::string>{"token"};
    if (broken) return {.verdict = Verdict::kNotSent, .reason = "no quorum"};
    return MemoryLedger::commit(transaction);
  }

  std::atomic<bool> broken = false;
  std::atomic<int> checks = 0;
};

class JobWaitersTest : public testing::Test {
 protected:
  JobId create(const std::string& id) { return create_job(ledger_, {.record = {.id = {id}}}); }

  std::future<std::optional<JobStatus>> wait(const JobId& job, Seconds patience,
                                             Revision seen = 0) {
    auto promise = std::make_shared<std::promise<std::optional<JobStatus>>>();
    waiters_.wait(job, seen, patience, [promise](const JobWaiters::Reading& read, Ledger&) {
      try {
        promise->set_value(read());
      } catch (const Error&) {
        promise->set_exception(std::current_exception());
      }
    });
    return promise->get_future();
  }

  BreakableLedger ledger_;
  JobWaiters waiters_{ledger_, [] { return 1; }};
};

TEST_F(JobWaitersTest, AnEndAnswersAllWhoWaitForThatJobAndNoOthers) {
  const JobId ending = create("ending"), staying = create("staying");
  auto first = wait(ending, kForEver), second = wait(ending, kForEver);
  auto other = wait(staying, kForEver);
  cancel_job(ledger_, ending);
  EXPECT_EQ(first.get()->state, JobState::kCancelled);
  EXPECT_EQ(second.get()->state, JobState::kCancelled);
  EXPECT_EQ(other.wait_for(Seconds(0.05)), std::future_status::timeout);
}

TEST_F(JobWaitersTest, AnEndThatTheWatchToldOfBeforeTheWaiterCameIsNotMissed) {
  const JobId job = create("ending");
  const Revision seen = read_job_status(ledger_, job)->revision;
  auto early = wait(job, kForEver, seen);
  cancel_job(ledger_, job);
  early.get();
  EXPECT_EQ(wait(job, kForEver, seen).get()->state, JobState::kCancelled);
}

TEST_F(JobWaitersTest, ACrowdThatWaitsForOneJobSharesTheCheckOfItsAnswers) {
  const JobId job = create("ending");
  constexpr int kCrowd = 100;
  const auto answered = std::make_shared<std::latch>(kCrowd);
  std::promise<void> all_wait;
  // The serving thread is held, so that one look finds the whole crowd.
  waiters_.wait({"deleted"}, 0, Seconds(),
                [go = all_wait.get_future().share()](const auto&, Ledger&) { go.wait(); });
  for (int waiter = 0; waiter < kCrowd; ++waiter) {
    waiters_.wait(job, 0, Seconds(), [answered](const auto&, Ledger& later) {
      later.get("token");
      answered->count_down();
    });
  }
  all_wait.set_value();
  answered->wait();
  EXPECT_EQ(ledger_.checks, 1);
}

TEST_F(JobWaitersTest, AnImpatientWaiterGetsTheJobAsItIs) {
  EXPECT_EQ(wait(create("slow"), Seconds(0.01)).get()->state, JobState::kQueued);
}

TEST_F(JobWaitersTest, AnUnknownJobIsNotWaitedFor) {
  EXPECT_FALSE(wait(JobId{"deleted"}, kForEver).get());
}

TEST_F(JobWaitersTest, ALostLedgerIsReportedInsteadOfAnOldStatus) {
  const JobId job = create("cut-off");
  ledger_.broken = true;
  EXPECT_THROW(wait(job, kForEver).get(), Unavailable);
}

}  // namespace
}  // namespace harrow
