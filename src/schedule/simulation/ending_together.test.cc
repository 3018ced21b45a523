// The end of a queue, when jobs end one by one and leave their nodes to the others.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

class EndingTogether : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  void start(std::size_t nodes) {
    cluster_.emplace(ClusterSettings{.nodes = nodes, .checkpoint_interval = Seconds{1e6}});
  }

  static JobShape shape_on(Rank least, Rank most, double work, std::uint32_t runs = 1) {
    return {.slice_steps = 100'000,
            .runs = runs,
            .min_nodes = least,
            .gang_size = most,
            .work = Seconds{work}};
  }

  // It is `slowness` times as long as predicted.
  JobId submit(const std::string& owner, const JobShape& shape, double slowness = 1) {
    return cluster_->submit(owner, shape, {shape.steps() / shape.work.count() / slowness});
  }

  void run_until(double time) {
    cluster_->run_until([] { return false; }, Seconds{time} - cluster_->world().now());
  }

  GangStatus gang_of(const JobId& job) {
    return read_job_status(cluster_->ledger(), job)->gangs.at(0);
  }

  std::optional<Cluster> cluster_;
};

// One more node would be too few for any of the three to regroup.
TEST_F(EndingTogether, NodesThatAreTooFewToShareGoToTheJobThatEndsLastByItsOwnPace) {
  start(33);
  submit("ann", shape_on(3, 3, 3 * 20));
  const JobId first = submit("bob", shape_on(10, 33, 2000));
  const JobId last = submit("cat", shape_on(10, 33, 1000), 10);
  const JobId second = submit("dan", shape_on(10, 33, 3000));
  run_until(40);
  EXPECT_EQ(gang_of(last).members.size(), 13u);
  EXPECT_EQ(gang_of(first).members.size(), 10u);
  EXPECT_EQ(gang_of(second).members.size(), 10u);
}

TEST_F(EndingTogether, AnOwnerWhoGainsByAnEqualShareGetsItThoughAnothersJobIsFarLonger) {
  start(32);
  submit("ann", shape_on(12, 12, 12 * 20));
  const JobId shorter = submit("bob", shape_on(10, 32, 2000));
  const JobId longer = submit("cat", shape_on(10, 32, 200'000));
  run_until(40);
  EXPECT_EQ(gang_of(shorter).members.size(), 16u);
  EXPECT_EQ(gang_of(longer).members.size(), 16u);
}

TEST_F(EndingTogether, BetweenTwoRunsAGangTakesInNodesThatWereNotWorthACheckpoint) {
  start(11);
  submit("ann", shape_on(1, 1, 20));
  const JobId job = submit("bob", shape_on(10, 11, 2 * 10 * 100, 2));
  run_until(90);
  EXPECT_EQ(gang_of(job).members.size(), 10u);
  run_until(110);
  EXPECT_EQ(gang_of(job).members.size(), 11u);
  EXPECT_EQ(gang_of(job).checkpoint_step, 0u);
}

}  // namespace
}  // namespace harrow::simulation
