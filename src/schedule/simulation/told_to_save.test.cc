// A gang that is told to save is not stopped while that advances, each rule over many seeds. The
// one exception is for a job that a failure has struck, and never at the cost of a notice.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "ledger/nodes/membership.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr std::uint64_t kSeeds = 40;
constexpr Seconds kForEver{1e5};

class Scene {
 public:
  Scene(std::uint64_t seed, std::size_t nodes)
      : cluster({.seed = seed, .nodes = nodes, .checkpoint_interval = Seconds{3600}}) {}

  JobId submit(const std::string& owner, Rank least, Rank most, Nature nature = {},
               Seconds time = kForEver) {
    const JobShape shape{.slice_steps = static_cast<std::uint64_t>(10 * time.count()),
                         .min_nodes = least,
                         .gang_size = most,
                         .work = time * most};
    nature.steps_per_node_second = 10.0 / most;
    return cluster.submit(owner, shape, nature);
  }

  void pass(double seconds) {
    cluster.run_until([] { return false; }, Seconds{seconds});
  }
  JobStatus status(const JobId& job) { return *read_job_status(cluster.ledger(), job); }
  GangStatus gang(const JobId& job) { return status(job).gangs.at(0); }

  MachineNumber some_member(const JobId& job) {
    const std::vector<NodeId> members = gang(job).members;
    return world.number_of(members[world.below(members.size())].value);
  }
  void give_notice(MachineNumber machine) {
    world.machines[machine].leaving = true;
    mark_as_leaving(cluster.ledger(), world.machines[machine].self.profile.id);
  }

  // Whether it has a gang after this one, which has completed a step, within so long.
  bool goes_on(const JobId& job, Epoch after, double seconds) {
    const auto is_later = [&](const GangStatus& one) {
      return one.epoch > after && one.current_step > one.checkpoint_step;
    };
    return cluster.run_until([&] { return std::ranges::any_of(status(job).gangs, is_later); },
                             Seconds{seconds});
  }

  // Waits until the gang has stopped. Returns whether its work up to then is saved.
  bool stops_saved(const JobId& job, const GangStatus& told) {
    const auto has_stopped = [&] {
      return std::ranges::count(status(job).gangs, told.epoch, &GangStatus::epoch) == 0;
    };
    if (!cluster.run_until(has_stopped, Seconds{500})) return false;
    return std::ranges::any_of(schedule::read_manifests(cluster.ledger(), job),
                               [&](auto& one) { return one.second.step >= told.current_step; });
  }

  Nature slow_to_stop() {
    return {.slow_save = Seconds{world.uniform(20, 90)},
            .block_time = Seconds{world.chance(0.5) ? 0 : world.uniform(20, 60)}};
  }

  Cluster cluster;
  World& world = cluster.world();
};

class ToldToSave : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }
};

TEST_F(ToldToSave, AJobThatIsOnlyWaitingCutsNoSaveShort) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scene scene(seed, 7);
    const JobId saver = scene.submit("ann", 7, 7, scene.slow_to_stop());
    scene.pass(scene.world.uniform(10, 100));
    const GangStatus told = scene.gang(saver);
    const JobId waiter = scene.submit("bob", 3, 3, {}, Seconds{20});
    if (seed % 2 == 0) scene.give_notice(scene.some_member(saver));
    EXPECT_TRUE(scene.stops_saved(saver, told)) << "seed " << seed;
    EXPECT_TRUE(scene.goes_on(waiter, {}, 10)) << "seed " << seed;
  }
}

TEST_F(ToldToSave, AStruckJobWaitsForASaveForAsLongAsItCanAndStillResumesInTime) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scene scene(seed, 8);
    const bool is_quick_enough = seed % 2 == 0;
    const Seconds save{is_quick_enough ? scene.world.uniform(18, 35) : scene.world.uniform(60, 90)};
    const JobId struck = scene.submit("ann", 4, 4);
    const JobId saver = scene.submit("bob", 2, 4, {.slow_save = save});
    scene.pass(scene.world.uniform(20, 100));
    const GangStatus told = scene.gang(saver), broken = scene.gang(struck);
    strike(scene.cluster, seed % 4 < 2 ? Fault::kKill : Fault::kPause, scene.some_member(struck), 0,
           kForEver);
    EXPECT_TRUE(scene.goes_on(struck, broken.epoch, 60)) << "seed " << seed;
    if (is_quick_enough) {
      EXPECT_TRUE(scene.stops_saved(saver, told)) << "seed " << seed;
    }
  }
}

TEST_F(ToldToSave, AStruckJobCutsNoSaveForANoticeShortAndTakesOtherNodesIfThereAreAny) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const bool has_others = seed % 2 == 0;
    Scene scene(seed, has_others ? 12 : 8);
    const JobId struck = scene.submit("ann", 4, 4);
    const JobId saver = scene.submit("bob", 4, 4, {.slow_save = Seconds{90}});
    if (has_others) scene.submit("cy", 1, 4);
    scene.pass(scene.world.uniform(20, 100));
    const GangStatus told = scene.gang(saver), broken = scene.gang(struck);
    scene.give_notice(scene.some_member(saver));
    scene.pass(scene.world.uniform(0, 10));
    strike(scene.cluster, Fault::kKill, scene.some_member(struck), 0, kForEver);
    if (has_others) {
      EXPECT_TRUE(scene.goes_on(struck, broken.epoch, 60)) << "seed " << seed;
    }
    EXPECT_TRUE(scene.stops_saved(saver, told)) << "seed " << seed;
  }
}

TEST_F(ToldToSave, AGangWhoseSavesFailIsStillStoppedForAJobThatWaits) {
  Scene scene(0, 7);
  scene.cluster.members().limit_checkpoints(0);
  scene.submit("ann", 7, 7);
  scene.pass(30);
  EXPECT_TRUE(scene.goes_on(scene.submit("bob", 3, 3, {}, Seconds{2}), {}, 60));
}

}  // namespace
}  // namespace harrow::simulation
