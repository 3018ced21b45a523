// Jobs that fill a cluster, in which a node stays half dead.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr Seconds kForEver{1e5};
constexpr double kPace = 10;  // Steps for each node and second.

class FullCluster : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  void start(std::size_t nodes) {
    cluster_.emplace(ClusterSettings{.nodes = nodes, .checkpoint_interval = Seconds{2}});
  }

  JobId run(Rank nodes, Seconds time = kForEver, bool saves = true) {
    const JobShape shape{.slice_steps = static_cast<std::uint64_t>(kPace * nodes * time.count()),
                         .min_nodes = nodes,
                         .gang_size = nodes,
                         .work = nodes * time};
    const JobId job =
        cluster_->submit("ann", shape, {.steps_per_node_second = kPace, .saves = saves});
    cluster_->run_until([] { return false; }, Seconds{5});
    return job;
  }

  JobStatus status(const JobId& job) { return *read_job_status(cluster_->ledger(), job); }
  void strike_member(const JobId& job, Rank rank, Fault fault) {
    const NodeId node = status(job).gangs.at(0).members.at(rank);
    strike(*cluster_, fault, cluster_->world().number_of(node.value), 0, kForEver);
  }

  std::optional<Cluster> cluster_;
};

TEST_F(FullCluster, AJobThatTriesInVainDoesNotKeepAnotherFromEnding) {
  for (const Fault fault : {Fault::kCutFromNodes, Fault::kDropLarge}) {
    start(6);
    strike_member(run(6), 3, fault);
    const JobId other = run(2, Seconds{200}, false);
    const Checker::Job& seen = cluster_->checker().jobs().at(other);
    EXPECT_TRUE(cluster_->run_until([&] { return seen.end.has_value(); }, Seconds{1500}))
        << int(fault) << ": " << status(other).reason;
  }
}

// A known issue, which is expected to fail: see journal/bug-N95-half-dead-node-handed-round.md.
TEST_F(FullCluster, AHalfDeadNodeIsStillHandedFromJobToJob) {
  start(8);
  const JobId first = run(5), second = run(3);
  strike_member(first, 3, Fault::kDropLarge);
  cluster_->run_until([] { return false; }, Seconds{200});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status(second).progress.recoveries, 0u), "recoveries");
}

}  // namespace
}  // namespace harrow::simulation
