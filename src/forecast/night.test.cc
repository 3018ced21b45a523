#include "forecast/night.h"

#include <gmock/gmock.h>

#include "plan/testing/examples.h"
#include "plan/tunables.h"

namespace harrow::forecast {
namespace {

// Strips of a few hundred GB, on nodes of 32 GB.
Scenario strips(Rank nodes, std::size_t jobs) {
  Scenario scenario{.hardware = {.nodes = nodes,
                                 .hosts = nodes,
                                 .memory = 32 * GiB,
                                 .threads = 8,
                                 .host_cores = 8},
                    .failures = {.repair_time = Seconds{100}}};
  const layout::Example example = layout::strip_example(16, 40, 4);
  for (std::size_t job = 0; job < jobs; ++job) {
    scenario.arrivals.push_back({.owner = std::to_string(job),
                                 .network = example.network,
                                 .options = {.path = example.path}});
  }
  return scenario;
}

TEST(Forecast, AJobThatIsAloneTakesAsLongAsItsPlanSays) {
  Scenario scenario = strips(64, 1);
  scenario.checkpoint_interval = Seconds{1e9};
  const std::vector<PlannedJob> jobs = plan_jobs(scenario, 1);
  EXPECT_NEAR(forecast_night(scenario, jobs).length / jobs[0].plan.prediction.time, 1, 0.03);
}

TEST(Forecast, NodesThatShareCoresDoNoMoreThanTheCoresAllow) {
  Scenario scenario = strips(64, 2);
  const Seconds on_own_cores = forecast_night(scenario, plan_jobs(scenario, 2)).length;
  scenario.hardware.hosts = 16;
  EXPECT_GT(forecast_night(scenario, plan_jobs(scenario, 2)).length, 2 * on_own_cores);
}

TEST(Forecast, JobsResumeInTheTimePromisedAndLoseWorkThatIsAccountedFor) {
  Scenario scenario = strips(128, 3);
  scenario.checkpoint_interval = Seconds{60};
  const std::vector<PlannedJob> jobs = plan_jobs(scenario, 2);
  const NightOutcome calm = forecast_night(scenario, jobs);
  scenario.failures.mean_gap = calm.length / 6;
  const NightOutcome troubled = forecast_night(scenario, jobs);

  std::vector<Seconds> resumes;
  for (std::size_t job = 0; job < jobs.size(); ++job) {
    const auto kept_work = [&](const NightOutcome& night) {
      const Account& account = night.jobs[job].account;
      return account.working - account.lost_to_failures - account.lost_to_regrouping;
    };
    EXPECT_NEAR(kept_work(troubled) / kept_work(calm), 1, 0.15);
    std::ranges::copy(troubled.jobs[job].resume_times, std::back_inserter(resumes));
  }
  EXPECT_GT(troubled.length, calm.length);
  ASSERT_FALSE(resumes.empty());
  std::ranges::sort(resumes);  // A second failure may strike while a job resumes.
  EXPECT_LE(resumes[resumes.size() / 2], kPromisedResumeTime);
  EXPECT_EQ(forecast_night(scenario, jobs).length, troubled.length);
}

TEST(Forecast, ARefusedJobDoesNotHoldUpTheNight) {
  Scenario scenario = strips(64, 2);
  scenario.arrivals[0].options.gang_size = 65;
  const std::vector<PlannedJob> jobs = plan_jobs(scenario, 2);
  EXPECT_THAT(jobs[0].refusal, testing::HasSubstr("64 nodes"));
  EXPECT_TRUE(forecast_night(scenario, jobs).jobs[1].done_at);
}

}  // namespace
}  // namespace harrow::forecast
