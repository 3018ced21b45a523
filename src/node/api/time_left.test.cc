#include "node/api/time_left.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

// Predicted to take 100 s.
JobStatus running_job(std::size_t nodes, double percent_done, double node_seconds) {
  JobStatus job;
  job.state = JobState::kRunning;
  job.record.predicted_time = Seconds{100};
  job.progress.costs.work = percent_done / 100;
  job.progress.work_left = 1 - percent_done / 100;
  job.progress.costs.computing = Seconds{node_seconds};
  job.gangs.emplace_back().members.resize(nodes);
  return job;
}

TEST(TimeLeft, StartsFromThePlanAndMovesToTheJobsOwnPace) {
  EXPECT_NEAR(time_left(running_job(4, 0, 0))->count(), 100, 1e-9);
  EXPECT_NEAR(time_left(running_job(4, 50, 200))->count(), 50, 1e-9);
  EXPECT_NEAR(time_left(running_job(4, 90, 3 * 360))->count(), 30, 5);
}

TEST(TimeLeft, AWrongPredictionIsForgottenAfterTheFirstTenth) {
  EXPECT_NEAR(time_left(running_job(4, 10, 3 * 40))->count(), 270, 1e-6);
}

TEST(TimeLeft, CountsWorkThatMustBeRedone) {
  JobStatus job = running_job(4, 50, 200);
  job.progress.work_left = 0.8;
  EXPECT_NEAR(time_left(job)->count(), 80, 1e-6);
}

TEST(TimeLeft, GrowsWhenTheJobLosesNodes) {
  EXPECT_NEAR(time_left(running_job(2, 80, 320))->count(), 40, 5);
}

TEST(TimeLeft, IsUnknownWithoutNodesOrAnythingToGoBy) {
  EXPECT_FALSE(time_left(running_job(0, 50, 200)));
  JobStatus job = running_job(4, 0, 0);
  job.record.predicted_time.reset();
  EXPECT_FALSE(time_left(job));
}

}  // namespace
}  // namespace harrow
