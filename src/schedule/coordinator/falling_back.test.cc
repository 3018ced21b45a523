// A job of format 8, whose second plan was made at its acceptance.
#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/jobs/status.h"
#include "ledger/memory_ledger.h"
#include "schedule/coordinator/coordinator.h"

namespace harrow::schedule {
namespace {

const JobId kJob{"job"};
const NodeRef kNode{{"n0"}};

class FallingBack : public testing::Test {
 protected:
  FallingBack() {
    const JobShape first{.slices = 2, .slice_steps = 10, .runs = 3, .work = Seconds{1}};
    const JobShape second{.slice_steps = 7, .runs = 2, .work = Seconds{50}};
    create_job(ledger_, {.record = {.id = kJob, .shape = first},
                         .plan = {digest(bytes_of("split"))},
                         .fallback = StoredPlan{.record = {.id = kJob, .shape = second},
                                                .plan = {digest(bytes_of("whole"))}}});
  }

  Claim claim() { return claim_job(ledger_, kJob, absent("duty")).value(); }

  // One node does all that a new coordinator asks, and finds the result inexact. Returns the
  // coordinator's last write, which is not yet committed.
  Transaction run_to_a_doubt() {
    Coordinator& coordinator = coordinator_.emplace(claim(), CoordinatorSettings{kNode}, now_);
    coordinator.on_loan({.nodes = {{kNode}}}, 1, now_);
    for (Report report;; coordinator.on_tick(now_ += Seconds{0.1})) {
      const Actions actions = coordinator.take_actions();
      for (const Message& message : actions.messages) {
        if (message.join_request.gang > report.gang) report = {.gang = message.join_request.gang};
      }
      if (actions.write && !actions.write->prefix_deletes.empty()) return *actions.write;
      if (actions.write) coordinator.on_written(ledger_.commit(*actions.write), now_);
      const std::optional<Assignment> work = coordinator.on_report(report, now_).assignment;
      if (!work) continue;
      report.serial = work->serial;
      report.finished = Finished{.serial = work->serial};
      if (work->kind == Assignment::Kind::kAssembly) {
        report.finished->result =
            JobResult{.accuracy = {.inexactness = Inexactness::kCancellation}};
      }
    }
  }

  MemoryLedger ledger_;
  Seconds now_{};
  std::optional<Coordinator> coordinator_;
};

TEST_F(FallingBack, TheSecondPlanBeginsWithNoSumsAndItsResultIsFinal) {
  const Transaction falling_back = run_to_a_doubt();
  ASSERT_TRUE(ledger_.commit(falling_back).committed());
  coordinator_->on_written(ledger_.commit(falling_back), now_);  // The first reply was lost.
  EXPECT_TRUE(coordinator_->over());

  const Claim next = claim();
  EXPECT_EQ(next.plan, digest(bytes_of("whole")));
  EXPECT_EQ(next.entry.shape.slice_steps, 7);
  EXPECT_TRUE(next.done.empty());
  EXPECT_FALSE(ledger_.get(job_keys::sum(kJob, 0)));

  ASSERT_TRUE(ledger_.commit(run_to_a_doubt()).committed());
  EXPECT_FALSE(ledger_.commit(falling_back).committed());
  const JobStatus status = read_job_status(ledger_, kJob).value();
  EXPECT_EQ(status.state, JobState::kDone);
  EXPECT_EQ(status.progress.slices_done, 2 + 1);
  EXPECT_EQ(status.progress.steps_done, 3 * 2 * 10 + 2 * 7);
}

TEST_F(FallingBack, TheFirstPlanLeavesAPartOfTheProgressToTheSecond) {
  const auto fraction = [&] { return read_job_status(ledger_, kJob)->progress.fraction_done; };
  ASSERT_TRUE(ledger_.commit(run_to_a_doubt()).committed());
  const double after_first = fraction();
  EXPECT_GT(after_first, 0.5);

  run_to_a_doubt();  // All but its end is committed.
  EXPECT_GT(fraction(), after_first);
  EXPECT_LT(fraction(), 1);
}

TEST_F(FallingBack, ADeposedCoordinatorCannotAndItsSuccessorDoes) {
  const Transaction late = run_to_a_doubt();
  const Transaction successors = run_to_a_doubt();
  EXPECT_FALSE(ledger_.commit(late).committed());
  ASSERT_TRUE(ledger_.commit(successors).committed());
  EXPECT_EQ(read_job_status(ledger_, kJob)->record.shape.slice_steps, 7);
}

TEST_F(FallingBack, ACancelledJobStaysCancelled) {
  const Transaction late = run_to_a_doubt();
  cancel_job(ledger_, kJob);
  EXPECT_FALSE(ledger_.commit(late).committed());
}

}  // namespace
}  // namespace harrow::schedule
