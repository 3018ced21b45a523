// In a full cluster, a missing node costs about one node.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "ledger/nodes/membership.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr std::uint64_t kSeeds = 20;

class Scene {
 public:
  Scene(std::uint64_t seed, std::size_t nodes)
      : cluster_({.seed = seed, .nodes = nodes, .checkpoint_interval = Seconds{20}}) {}

  // It takes `wished` nodes, so as to resume in time.
  JobId start(const std::string& owner, Rank least, Rank wished) {
    const JobId job = cluster_.submit(owner,
                                      {.slice_steps = 1'000'000,
                                       .min_nodes = least,
                                       .gang_size = wished,
                                       .work = Seconds{1e6},
                                       .resume_time = Seconds{30},
                                       .nodes_to_resume = wished},
                                      {.slow_save = Seconds{5}});
    pass(30);
    return job;
  }

  // A member is killed, or gets notice. It starts again after so many seconds.
  void lose_a_member(const JobId& job, bool has_notice, double seconds) {
    World& world = cluster_.world();
    const NodeId node = status(job).gangs.at(0).members.back();
    const MachineNumber machine = world.number_of(node.value);
    if (has_notice) {
      world.machines[machine].leaving = true;
      mark_as_leaving(cluster_.ledger(), node);
      pass(15);
      world.machines[machine].leaving = false;
    }
    strike(cluster_, Fault::kKill, machine, 0, Seconds{seconds});
  }

  void pass(double seconds) {
    cluster_.run_until([] { return false; }, Seconds{seconds});
  }
  JobStatus status(const JobId& job) { return *read_job_status(cluster_.ledger(), job); }
  std::size_t nodes_of(const JobId& job) {
    const std::vector<GangStatus> gangs = status(job).gangs;
    return gangs.empty() ? 0 : gangs.front().members.size();
  }

 private:
  Cluster cluster_;
};

class MissingNode : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }
};

TEST_F(MissingNode, IsTakenFromAJobThatOnlyWishesForItBeforeAnyJobIsPaused) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scene scene(seed, 24);
    const JobId wide = scene.start("ann", 5, 12), struck = scene.start("bob", 4, 4);
    const JobId other = scene.start("cy", 6, 8), queued = scene.start("dee", 6, 6);
    scene.lose_a_member(struck, seed % 2 == 0, 1e4);
    scene.pass(55);
    EXPECT_EQ(scene.nodes_of(struck), 4) << "seed " << seed;
    EXPECT_EQ(scene.nodes_of(wide), 11) << "seed " << seed;
    EXPECT_EQ(scene.nodes_of(other), 8) << "seed " << seed;
    EXPECT_EQ(scene.status(queued).state, JobState::kQueued) << "seed " << seed;
  }
}

TEST_F(MissingNode, GivesAJobThatItHasPausedItsNodesBackWhenItReturns) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scene scene(seed, 12);
    const JobId struck = scene.start("ann", 4, 4), paused = scene.start("bob", 8, 8);
    const JobId queued = scene.start("cy", 6, 6);
    scene.lose_a_member(struck, seed % 2 == 0, 80);
    scene.pass(60);
    EXPECT_EQ(scene.nodes_of(struck), 4) << "seed " << seed;
    scene.pass(25);
    EXPECT_EQ(scene.nodes_of(paused), 8) << "seed " << seed;
    EXPECT_FALSE(scene.status(queued).progress.started_at) << "seed " << seed;
  }
}

}  // namespace
}  // namespace harrow::simulation
