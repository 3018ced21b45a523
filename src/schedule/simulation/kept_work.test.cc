// The rules that keep a job's work and keep it running, each over many seeds:
//   - a running job that has unsaved work has a gang that saves it, or says why not;
//   - a job that fits the live nodes runs; and
//   - a node that exits with 0 has cost no job anything.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "ledger/nodes/membership.h"
#include "schedule/notice_cost.h"
#include "schedule/simulation/schedules.h"
#include "schedule/tunables.h"

namespace harrow::simulation {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kSeeds = 200;
constexpr Seconds kInterval{3};
constexpr Seconds kForEver{1e5};

// One seed's cluster, with a job that the test follows.
struct Scene {
  Scene(std::uint64_t seed, std::size_t nodes, Seconds interval = kInterval)
      : cluster({.seed = seed, .nodes = nodes, .checkpoint_interval = interval}) {}

  void pass(Seconds time) {
    cluster.run_until([] { return false; }, time);
  }
  JobStatus status() { return *read_job_status(cluster.ledger(), job); }

  std::uint64_t furthest(std::uint64_t GangStatus::*step) {
    std::uint64_t most = 0;
    for (const GangStatus& gang : status().gangs) most = std::max(most, gang.*step);
    return most;
  }

  std::uint64_t saved_step() {
    std::uint64_t most = 0;
    for (const auto& [place, manifest] : schedule::read_manifests(cluster.ledger(), job))
      most = std::max(most, manifest.step);
    return most;
  }

  MachineNumber some_member() {
    const std::vector<GangStatus> gangs = status().gangs;
    const std::vector<NodeId>& members = gangs.at(world.below(gangs.size())).members;
    return world.number_of(members[world.below(members.size())].value);
  }

  // As HandOver does it. Returns whether the node would exit with 0.
  bool leave(MachineNumber machine) {
    const NodeId node = world.machines[machine].self.profile.id;
    schedule::NoticeCost cost(node);
    cost.follow_work(cluster.ledger());
    world.machines[machine].leaving = true;
    mark_as_leaving(cluster.ledger(), node);
    const Seconds end = world.now() + schedule::kLongestGrace;
    while (!cost.follow_work(cluster.ledger()).empty() && world.now() < end) pass(Seconds{0.2});
    cluster.kill(machine);
    return world.now() < end && cost.jobs_set_back().empty();
  }

  Cluster cluster;
  World& world = cluster.world();
  JobId job;
};

class KeptWork : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }
};

// Its gangs of `size` are in the steps that the slices share for the first ten minutes.
void submit_sliced(Scene& scene, Rank size, Nature nature = {}) {
  nature.steps_per_node_second = 10.0 / size;
  const JobShape shape{.slices = 4,
                       .invariant_steps = 6000,
                       .slice_steps = 6000,
                       .min_nodes = size,
                       .gang_size = size,
                       .work = Seconds{3000 * size}};
  scene.job = scene.cluster.submit("ann", shape, nature);
}

TEST_F(KeptWork, SomeGangSavesWhatTheSlicesShareWhicheverAreLostOrSlow) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Rank size = 2 + seed % 2;
    Scene scene(seed, size * (3 + seed / 2 % 2));
    submit_sliced(scene, size);
    scene.pass(Seconds{10});
    for (int faults = 0; faults < 2; ++faults) {
      const MachineNumber victim = scene.some_member();
      if (scene.world.chance(0.3)) {
        scene.world.machines[victim].slowness = 4;
      } else {
        strike(scene.cluster, Fault::kKill, victim, 0, kForEver);
      }
      scene.pass(Seconds{30});
      const std::uint64_t reached = scene.furthest(&GangStatus::current_step);
      scene.pass(5 * kInterval);
      ASSERT_GE(scene.saved_step(), reached) << "seed " << seed;
    }
  }
}

TEST_F(KeptWork, OneCheckpointServesAllGangsThatShareTheirWork) {
  Scene scene(0, 8);
  submit_sliced(scene, 2);
  scene.pass(Seconds{120});
  const JobStatus status = scene.status();
  ASSERT_EQ(status.gangs.size(), 4);
  EXPECT_EQ(std::ranges::count(status.gangs, 0, &GangStatus::checkpoints), 3);
  EXPECT_EQ(status.reason, "");
}

TEST_F(KeptWork, AJobThatSavesNothingSaysSo) {
  Scene scene(0, 8);
  submit_sliced(scene, 2, {.saves = false});
  scene.pass(Seconds{30});
  EXPECT_EQ(scene.status().reason, "");
  scene.pass(Seconds{60});
  EXPECT_THAT(scene.status().reason, HasSubstr("a checkpoint is overdue"));
}

TEST_F(KeptWork, AGangThatIsBehindTheSharedCheckpointStopsAtANotice) {
  Scene scene(0, 6);
  submit_sliced(scene, 2);
  scene.pass(Seconds{5});
  const JobStatus status = scene.status();
  const auto is_apart = [&](const GangStatus& gang) {
    return std::ranges::count(gang.members, *status.coordinator) == 0;
  };
  const auto slow = std::ranges::find_if(status.gangs.rbegin(), status.gangs.rend(), is_apart);
  for (const NodeId& member : slow->members)
    scene.world.machines[scene.world.number_of(member.value)].slowness = 1.4;
  scene.pass(Seconds{60});
  const Seconds notice = scene.world.now();
  EXPECT_TRUE(scene.leave(scene.world.number_of(slow->members.back().value)));
  EXPECT_LT(scene.world.now() - notice, Seconds{5});
}

JobId submit_with_wish(Scene& scene, const std::string& owner, Rank wish) {
  const JobShape shape{.slice_steps = 1'000'000,
                       .min_nodes = 2,
                       .gang_size = wish,
                       .work = Seconds{1e6},
                       .resume_time = Seconds{58},
                       .nodes_to_resume = wish};
  return scene.cluster.submit(owner, shape, {});
}

TEST_F(KeptWork, JobsThatFitTheLiveNodesRunThoughTheyWishForMore) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scene scene(seed, 16);
    std::vector<JobId> jobs{submit_with_wish(scene, "ann", seed % 2 ? 13 : 7)};
    if (seed % 2 == 0) jobs.push_back(submit_with_wish(scene, "bob", 7));
    scene.pass(Seconds{20});
    // The first three can be the allocator.
    for (MachineNumber lost = 1 + seed / 2 % 4; lost < 16; lost += 3)
      strike(scene.cluster, seed / 8 % 2 ? Fault::kKill : Fault::kIsolate, lost, 0, kForEver);
    scene.pass(Seconds{60});
    for (const JobId& job : jobs) {
      scene.job = job;
      const JobStatus status = scene.status();
      ASSERT_EQ(status.gangs.size(), 1) << "seed " << seed << ": " << status.reason;
      EXPECT_GT(status.gangs.front().current_step, status.gangs.front().resumed_at.value_or(0));
      if (status.gangs.front().members.size() < status.shape().nodes_to_resume) {
        EXPECT_THAT(status.reason, testing::Not(testing::IsEmpty())) << "seed " << seed;
      }
    }
  }
}

TEST_F(KeptWork, ANewJobWaitsForTheNodesThatItWishesForOnlyIfTheClusterHasThem) {
  Scene scene(0, 10);
  scene.job = submit_with_wish(scene, "ann", 7);
  const JobId second = submit_with_wish(scene, "ann", 7);
  scene.pass(Seconds{200});
  EXPECT_EQ(scene.status().gangs.at(0).members.size(), 7);
  scene.job = second;
  EXPECT_EQ(scene.status().state, JobState::kQueued);

  Scene small(0, 10);
  small.job = submit_with_wish(small, "ann", 13);
  small.pass(Seconds{10});
  EXPECT_THAT(small.status().reason, HasSubstr("it runs on 10 nodes, since the 13 that would"));
}

void submit_with_slow_saves(Scene& scene) {
  scene.job = scene.cluster.submit(
      "ann", {.slice_steps = 1'000'000, .min_nodes = 2, .gang_size = 5, .work = Seconds{1e5}},
      {.steps_per_node_second = 10, .slow_save = Seconds{scene.world.uniform(5, 90)}});
  scene.pass(Seconds{scene.world.uniform(10, 200)});
}

TEST_F(KeptWork, ANoticeCostsNoWorkThoughAllDisksCrawlDuringItsSave) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scene scene(seed, 7, Seconds{60});
    submit_with_slow_saves(scene);
    const std::uint64_t reached = scene.furthest(&GangStatus::current_step);
    scene.world.after(Seconds{2}, [&] {
      for (Machine& machine : scene.world.machines) machine.disk_crawls_until = kForEver;
    });
    EXPECT_TRUE(scene.leave(scene.some_member())) << "seed " << seed;
    EXPECT_GE(scene.saved_step(), reached) << "seed " << seed;
  }
}

TEST_F(KeptWork, ANodeThatExitsWithZeroHasCostNothingWhateverElseFails) {
  std::map<bool, std::uint64_t> exits;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scene scene(seed, 7, Seconds{60});
    submit_with_slow_saves(scene);
    const std::uint64_t reached = scene.furthest(&GangStatus::current_step);
    const MachineNumber leaving = scene.some_member(), other = scene.world.below(7);
    const auto fault = static_cast<Fault>(scene.world.below(kFaults));
    scene.world.after(Seconds{scene.world.uniform(0, 60)}, [&] {
      if (other != leaving) strike(scene.cluster, fault, other, leaving, Seconds{20});
    });
    const bool clean = scene.leave(leaving);
    ++exits[clean];
    EXPECT_TRUE(!clean || scene.saved_step() >= reached) << "seed " << seed;
  }
  EXPECT_GT(std::min(exits[false], exits[true]), kSeeds / 10);
}

}  // namespace
}  // namespace harrow::simulation
