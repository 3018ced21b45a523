#include "schedule/allocator/smaller_plans.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"
#include "schedule/coordinator/job_book.h"

namespace harrow::schedule {
namespace {

// A job for seven nodes, with a plan of 1,000 s for five.
class SmallerPlan : public testing::Test {
 protected:
  SmallerPlan() {
    const JobRecord second{.id = job_, .shape = shape_for(5), .predicted_time = Seconds{1000}};
    create_job(ledger_, {.record = first_, .fallback = StoredPlan{second, {}, {smaller_}, true}});
  }

  static JobShape shape_for(Rank nodes) {
    return {.slice_steps = 10, .min_nodes = nodes, .gang_size = nodes, .work = Seconds{1}};
  }

  bool is_taken_after(Seconds time, std::size_t live) {
    Nodes nodes;
    while (nodes.size() < live) nodes[{std::to_string(nodes.size())}].profile.memory_cap = GiB;
    for (const Seconds end = now_ + time; now_ < end; now_ += Seconds{1}) {
      plans_.look(ledger_, {{job_, queue_entry_of(first_)}}, {{job_, {.paused = live < 7}}}, nodes,
                  now_);
    }
    return ledger_.get(job_keys::plan_hash(job_)).value_or(Entry()).value == smaller_.hex();
  }

  Claim claim() { return claim_job(ledger_, job_, absent("duty")).value(); }

  const JobId job_{"job"};
  const JobRecord first_{.id = job_, .shape = shape_for(7)};
  const Digest smaller_ = digest(bytes_of("smaller"));
  MemoryLedger ledger_;
  SmallerPlans plans_;
  Seconds now_{};
};

TEST_F(SmallerPlan, IsTakenOnceTheJobHasWaitedForAsLongAsItWouldTake) {
  EXPECT_FALSE(is_taken_after(Seconds{990}, 5));
  EXPECT_FALSE(is_taken_after(Seconds{1}, 7));
  EXPECT_FALSE(is_taken_after(Seconds{990}, 6)) << "the nodes had been back";
  EXPECT_TRUE(is_taken_after(Seconds{20}, 5));
  EXPECT_EQ(claim().entry.shape.min_nodes, 5u);
}

TEST_F(SmallerPlan, CostsNoSavedWorkUnlessItFits) {
  EXPECT_FALSE(is_taken_after(Seconds{2000}, 4));
}

TEST_F(SmallerPlan, IsNotTakenWhileAClusterComesBackNodeByNode) {
  EXPECT_FALSE(is_taken_after(Seconds{2000}, 4));
  EXPECT_FALSE(is_taken_after(Seconds{60}, 5));
}

TEST_F(SmallerPlan, IsNotForADoubtAboutTheAccuracy) {
  EXPECT_FALSE(claim().fallback);
}

TEST_F(SmallerPlan, RevivesNoCancelledJob) {
  cancel_job(ledger_, job_);
  EXPECT_FALSE(is_taken_after(Seconds{2000}, 5));
}

TEST_F(SmallerPlan, TakesNoSumFromACoordinatorOfTheFirstPlan) {
  JobBook book(claim());
  ASSERT_TRUE(is_taken_after(Seconds{2000}, 5));
  book.add_sum(0, {});
  EXPECT_EQ(book.settle(ledger_.commit(book.write({}).value())), JobBook::Fate::kOver);
  EXPECT_FALSE(ledger_.get(job_keys::sum(job_, 0)));
}

}  // namespace
}  // namespace harrow::schedule
