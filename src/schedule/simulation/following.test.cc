// A job follows its cluster, each rule over many seeds:
//   - one that no longer fits goes on from its checkpoint, or else keeps that beside a fresh plan;
//   - one whose cluster has grown takes the new nodes, unless other jobs want them;
//   - a job that needs a plan gets one, or says why not; and
//   - no fault at any moment of a change breaks a promise, or makes a job flap between plans.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "base/version.h"
#include "ledger/durable_ledger.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/replanning.h"
#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"
#include "schedule/tunables.h"

namespace harrow::simulation {
namespace {

using testing::HasSubstr;

constexpr std::size_t kNodes = 18, kFewNodes = 6, kNodesLeft = 12;
constexpr Seconds kForEver{1e4};

struct Scene {
  explicit Scene(std::uint64_t seed)
      : cluster({.seed = seed, .nodes = kNodes, .checkpoint_interval = Seconds{5}}) {}

  // It takes `time` for each run, on the nodes that it was planned for.
  JobId submit(Rank min_nodes, Rank nodes, Seconds time, Nature nature = {}) {
    const JobShape shape{.slices = slices,
                         .slice_steps = 10'000 / slices,
                         .runs = static_cast<std::uint32_t>(1 + world.below(2)),
                         .min_nodes = min_nodes,
                         .gang_size = nodes,
                         .work = nodes * time,
                         .sum_bytes = sum_bytes};
    nature.steps_per_node_second = 10'000 / shape.work.count();
    nature.following = {nodes, keeps_work};
    return cluster.submit("ann", shape, nature);
  }

  void start_wide(const Nature& nature = {}) {
    job = submit(kNodes - 2, kNodes, Seconds{200}, nature);
    pass(Seconds{world.uniform(20, 40)});
    lose_all_but(kNodesLeft);
  }

  void start_narrow(const Nature& nature = {}, Seconds time = Seconds{900}) {
    lose_all_but(kFewNodes);
    pass(Seconds{15});
    job = submit(4, kFewNodes, time, nature);
    pass(Seconds{world.uniform(10, 20)});
    bring_back();
  }

  void lose_all_but(std::size_t nodes) {
    for (MachineNumber machine = nodes; machine < kNodes; ++machine) cluster.kill(machine);
  }
  void bring_back() {
    for (MachineNumber machine = 0; machine < kNodes; ++machine) cluster.restart(machine);
  }

  void pass(Seconds time) {
    cluster.run_until([] { return false; }, time);
  }
  bool within(double seconds, const std::function<bool()>& condition) {
    return cluster.run_until(condition, Seconds{seconds});
  }
  JobStatus status() { return *read_job_status(cluster.ledger(), job); }
  const Checker::Job& seen() const { return cluster.checker().jobs().at(job); }
  bool computes() {
    const std::vector<GangStatus> gangs = status().gangs;
    return std::ranges::any_of(gangs, [](const GangStatus& gang) {
      return gang.current_step > gang.resumed_at.value_or(0);
    });
  }
  std::uint64_t saved_step() {
    std::uint64_t most = 0;
    for (const auto& [place, manifest] : schedule::read_manifests(cluster.ledger(), job))
      most = std::max(most, manifest.step);
    return most;
  }
  // A third of the nodes are lost when a job that no other layout can serve is about half done.
  void strand() {
    keeps_work = world.chance(0.5);
    slices = keeps_work ? 1 : 1 << world.below(4);
    job = submit(kNodes - 2, kNodes, Seconds{400}, {.can_go_on = false});
    within(1000, [&] { return seen().progress.fraction_done > 0.5; });
    lose_all_but(kNodesLeft);
  }
  std::pair<std::uint64_t, std::uint64_t> totals() {
    const JobStatus now = status();
    return {now.progress.slices_shown(now.shape(), now.shape().slices),
            now.progress.steps_shown(now.shape().steps())};
  }
  void expect_done() {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.all_ended(); }, kForEver))
        << status().reason;
    EXPECT_EQ(status().state, JobState::kDone) << status().reason;
  }

  Cluster cluster;
  World& world = cluster.world();
  bool keeps_work = true;
  std::uint64_t slices = 1;
  Bytes sum_bytes = 0;
  JobId job;
};

void for_each_scene(std::uint64_t seeds, const std::function<void(Scene&)>& play) {
  raise_active_format(kFormatOfKeptPlans);
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Scene scene(seed);
    EXPECT_NO_THROW(play(scene));
  }
  spdlog::set_level(spdlog::level::info);
}

TEST(FollowingTheCluster, AJobThatLosesAThirdOfItsNodesGoesOnFromItsCheckpointWithinAMinute) {
  for_each_scene(20, [](Scene& scene) {
    scene.start_wide();
    const std::uint64_t saved = scene.saved_step();
    ASSERT_GT(saved, 0);
    ASSERT_TRUE(scene.within(60, [&] { return scene.seen().plans == 2 && scene.computes(); }));
    EXPECT_GE(scene.status().gangs.at(0).resumed_at, saved);
    EXPECT_EQ(scene.status().progress.first_attempt, FirstAttempt());
    scene.expect_done();
    EXPECT_EQ(scene.seen().plans, 2);
  });
}

// The checker sees that the old work goes only once it is overtaken.
TEST(FollowingTheCluster, OneThatNeedsAFreshPlanKeepsItsWorkUntilThatIsOvertakenAndEnds) {
  for_each_scene(20, [](Scene& scene) {
    scene.strand();
    const auto totals = scene.totals();
    ASSERT_TRUE(scene.within(60, [&] { return scene.seen().plans == 2 && scene.computes(); }));
    scene.pass(Seconds{70});
    ASSERT_EQ(scene.seen().kept.size(), 1);
    const Checker::Work& kept = scene.seen().kept.at(0);
    EXPECT_GT(kept.committed.size() + kept.checkpoints.size(), 0);
    EXPECT_THAT(scene.status().reason, HasSubstr("it keeps the work of its plan for 18 nodes"));
    ASSERT_TRUE(scene.within(2000, [&] { return scene.seen().kept.empty(); }));
    EXPECT_FALSE(scene.seen().end);
    scene.expect_done();
    EXPECT_EQ(scene.totals(), totals);
  });
}

TEST(FollowingTheCluster, AndGoesBackToThatWorkIfTheNodesReturn) {
  for_each_scene(20, [](Scene& scene) {
    scene.strand();
    ASSERT_TRUE(scene.within(60, [&] { return scene.seen().plans == 2; }));
    const auto committed = scene.seen().kept.at(0).committed;
    const std::uint64_t saved = scene.saved_step();
    scene.pass(Seconds{scene.world.uniform(0, 100)});
    const bool shrinks_again = scene.world.chance(0.5);
    if (shrinks_again) scene.lose_all_but(kFewNodes);
    scene.pass(Seconds(shrinks_again ? 60 : 0));
    EXPECT_EQ(scene.seen().kept.size(), 1 + shrinks_again);
    scene.bring_back();
    ASSERT_TRUE(scene.within(
        30, [&] { return scene.seen().following.key_offset == 0 && scene.computes(); }));
    EXPECT_TRUE(std::ranges::includes(scene.seen().committed, committed));
    EXPECT_GE(std::ranges::max(scene.status().gangs, {}, &GangStatus::current_step).current_step,
              saved);
    scene.expect_done();
    EXPECT_EQ(scene.seen().plans, 3 + shrinks_again);
  });
}

TEST(FollowingTheCluster, NodesThatComeAndGoCostTheFreshPlanNoneOfItsWork) {
  for_each_scene(10, [](Scene& scene) {
    scene.strand();
    ASSERT_TRUE(scene.within(60, [&] { return scene.seen().plans == 2; }));
    const std::uint64_t fresh = scene.seen().following.key_offset;
    for (int minute = 0; minute < 30 && !scene.seen().end; ++minute) {
      scene.pass(Seconds{56});
      const Checker::Job& seen = scene.seen();
      EXPECT_TRUE(seen.end || seen.following.key_offset == fresh || seen.kept.contains(fresh));
      scene.bring_back();
      scene.pass(Seconds{4});
      scene.lose_all_but(kNodesLeft);
    }
    EXPECT_TRUE(scene.seen().end);
    EXPECT_LE(scene.seen().plans, 6);
  });
}

// The fresh plan is nearly half done when the nodes return, without any sum of the old one.
TEST(FollowingTheCluster, SumsThatAreLostOrOutOfReachOvertakeNoKeptPlan) {
  bool are_lost = false;
  for_each_scene(2, [&](Scene& scene) {
    are_lost = !are_lost;
    scene.keeps_work = false;
    scene.slices = 64;
    scene.sum_bytes = MiB;
    scene.job = scene.submit(kNodes - 2, kNodes, Seconds{3000}, {.can_go_on = false});
    ASSERT_TRUE(scene.within(1e4, [&] { return scene.seen().progress.fraction_done > 0.7; }));
    scene.lose_all_but(kNodesLeft);
    for (const std::uint64_t task : scene.seen().committed) {
      are_lost ? scene.cluster.lose_sum(scene.job, task)
               : scene.cluster.hide_sum(scene.job, task, 10 * kForEver);
    }
    ASSERT_TRUE(scene.within(60, [&] { return scene.seen().plans == 2; }));
    const std::uint64_t fresh = scene.seen().following.key_offset;
    const auto fresh_share = [&] {
      return 1.0 * scene.seen().committed.size() / scene.seen().shape.tasks();
    };
    ASSERT_TRUE(scene.within(1e4, [&] { return fresh_share() > 0.45; }));
    scene.bring_back();
    ASSERT_TRUE(scene.within(60, [&] { return scene.seen().following.key_offset == 0; }));
    scene.pass(schedule::kTimeToTrustNodes + Seconds{100});
    EXPECT_TRUE(scene.seen().following.key_offset == fresh || scene.seen().kept.contains(fresh));
    scene.expect_done();
  });
}

TEST(FollowingTheCluster, WorkThatIsDeletedBeforeItIsOvertakenIsCaught) {
  for_each_scene(1, [](Scene& scene) {
    scene.strand();
    ASSERT_TRUE(scene.within(60, [&] { return scene.seen().plans == 2; }));
    const Transaction dropping{
        .puts = {{job_keys::storage(scene.job), ""}},
        .prefix_deletes = {job_keys::sums(scene.job) + "0", job_keys::checkpoints(scene.job)}};
    EXPECT_THAT([&] { scene.cluster.ledger().commit(dropping); },
                testing::ThrowsMessage<Bug>(HasSubstr("was not overtaken")));
  });
}

TEST(FollowingTheCluster, AClusterThatShrinksAndGrowsUnderFaultsCostsNoSavedWork) {
  for_each_scene(40, [](Scene& scene) {
    World& world = scene.world;
    scene.strand();
    const auto totals = scene.totals();
    world.weather = {world.uniform(0, 0.05), world.uniform(0, 0.1), world.uniform(0, 0.05),
                     world.uniform(0, 0.3)};
    for (int round = 0; round < 8; ++round) {
      scene.pass(Seconds{world.uniform(20, 70)});
      strike(scene.cluster, world.chance(0.5) ? Fault::kKill : Fault::kPause,
             world.below(kFewNodes), 0, Seconds{world.uniform(0.1, 25)});
      scene.bring_back();
      scene.pass(Seconds{world.uniform(0, 10)});
      scene.lose_all_but(kFewNodes + world.below(kNodes - kFewNodes));
    }
    world.weather = {};
    scene.expect_done();
    EXPECT_EQ(scene.totals(), totals);
  });
}

TEST(FollowingTheCluster,
     OneThatNoPlanFitsAsksEverMoreRarelySaysWhyAndKeepsItsWorkForTheNodesReturn) {
  for_each_scene(20, [](Scene& scene) {
    scene.start_wide({.fewest_nodes = kNodes - 2});
    const std::uint64_t saved = scene.saved_step();
    scene.pass(Seconds{600});
    EXPECT_EQ(scene.seen().needs, 3);  // After 20 s, and then after 80 and 320 more.
    EXPECT_THAT(scene.status().reason, HasSubstr("no plan for these was found"));
    scene.bring_back();
    ASSERT_TRUE(scene.within(20, [&] { return scene.computes(); }));
    EXPECT_GE(scene.status().gangs.at(0).resumed_at, saved);
  });
}

TEST(FollowingTheCluster, NodesThatReturnOneByOneAfterALongPauseFindTheJobsWorkKept) {
  for_each_scene(20, [](Scene& scene) {
    scene.keeps_work = scene.world.chance(0.5);
    scene.start_wide({.fewest_nodes = kNodesLeft + 1});
    const std::uint64_t saved = scene.saved_step();
    scene.pass(Seconds{600});
    for (MachineNumber machine = kNodesLeft; machine < kNodes; ++machine) {
      scene.cluster.restart(machine);
      scene.pass(Seconds{scene.world.uniform(1, 7)});
    }
    ASSERT_TRUE(scene.within(20, [&] { return scene.computes(); }));
    EXPECT_EQ(scene.seen().plans, 1);
    EXPECT_GE(scene.saved_step(), saved);
  });
}

TEST(FollowingTheCluster, NodesThatRestartChangeNoPlan) {
  for_each_scene(20, [](Scene& scene) {
    scene.start_wide();
    scene.pass(Seconds{scene.world.uniform(0, 18)});
    scene.bring_back();
    scene.expect_done();
    EXPECT_EQ(scene.seen().needs, 0);
  });
}

TEST(FollowingTheCluster, AJobWhoseClusterTriplesTakesAllOfItAndLosesNoStep) {
  for_each_scene(20, [](Scene& scene) {
    scene.start_narrow();
    ASSERT_TRUE(scene.within(45, [&] {
      EXPECT_THAT(scene.status().reason, testing::Not(HasSubstr("has failed it")));
      return scene.seen().plans == 2;
    }));
    std::uint64_t saved = 0;
    for (const auto& [place, manifest] :
         schedule::read_manifests(scene.cluster.ledger(), scene.job))
      saved += manifest.step;
    EXPECT_GE(saved + 50, scene.status().progress.steps_done);  // A stride of each gang.
    ASSERT_TRUE(scene.within(20, [&] { return scene.seen().loan.nodes.size() == kNodes; }));
    scene.expect_done();
    EXPECT_EQ(scene.seen().plans, 2);
  });
}

// An expected failure: see 9-Q3. Only a job that another layout can serve takes new nodes.
TEST(FollowingTheCluster, OneThatNeedsAFreshPlanToUseTheNodesThatReturnDoesNotAskForItYet) {
  for_each_scene(1, [](Scene& scene) {
    scene.keeps_work = false;
    scene.start_narrow();
    const bool asks = scene.within(120, [&] { return scene.seen().needs > 0; });
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(asks), "asks");
  });
}

// See Z42. It goes on at once, and later takes those that are left, if they are worth it.
TEST(FollowingTheCluster, AJobThatStopsForNodesWhichThenLeaveComputesAgainWithinAMinute) {
  for_each_scene(20, [](Scene& scene) {
    // Otherwise its last save outlasts their leases, so the planner is sure to miss them.
    const bool has_asked = scene.world.chance(0.5);
    scene.start_narrow({.slow_save = Seconds(has_asked ? 0 : 12)});
    ASSERT_TRUE(scene.within(45, [&] {
      const Progress& progress = scene.seen().progress;
      return has_asked ? progress.need.has_value() : progress.following.stops_to_grow > 0;
    }));
    const std::size_t left = scene.world.chance(0.5) ? kNodes - 2 : kFewNodes;
    scene.lose_all_but(left);
    scene.pass(Seconds{30});  // By then it has stopped.
    const std::uint64_t steps = scene.seen().progress.steps_done;
    ASSERT_TRUE(scene.within(30, [&] { return scene.seen().progress.steps_done > steps; }));
    EXPECT_TRUE(scene.within(60, [&] { return scene.seen().loan.nodes.size() == left; }));
    scene.expect_done();
    EXPECT_EQ(scene.status().progress.first_attempt, FirstAttempt());
  });
}

TEST(FollowingTheCluster, ButNotIfItEndsSoonOrOtherJobsWantTheNodes) {
  for_each_scene(20, [](Scene& scene) {
    const bool is_brief = scene.world.chance(0.5);
    scene.start_narrow({}, Seconds(is_brief ? 50 : 900));
    for (int other = 0; other < (is_brief ? 0 : 8); ++other) scene.submit(6, 6, Seconds{900});
    scene.pass(Seconds{600});
    for (const auto& [id, job] : scene.cluster.checker().jobs()) EXPECT_EQ(job.needs, 0);
  });
}

TEST(FollowingTheCluster, AJobThatNeedsAPlanGetsOneOrSaysWhyNot) {
  for_each_scene(30, [](Scene& scene) {
    const Nature nature{.in_doubt = true, .planners_are_silent = true};
    const std::uint64_t cause = scene.world.below(3);
    if (cause == 0) scene.job = scene.submit(1, 2, Seconds{5}, nature);
    if (cause == 1) scene.start_wide(nature);
    if (cause == 2) scene.start_narrow(nature);
    ASSERT_TRUE(scene.within(90, [&] { return scene.seen().progress.need.has_value(); }));
    if (scene.world.chance(0.5))
      scene.cluster.kill(scene.world.number_of(scene.status().coordinator.value().value));
    EXPECT_TRUE(scene.within(45, [&] { return !scene.seen().progress.trouble.empty(); }));
    EXPECT_THAT(scene.status().reason, HasSubstr("waiting for a planner"));
    if (cause == 0) return;
    // It does not stand still for a plan that it can do without.
    scene.bring_back();
    EXPECT_TRUE(scene.within(cause == 1 ? 30 : 150, [&] { return scene.computes(); }));
    EXPECT_EQ(scene.seen().plans, 1);
  });
}

TEST(FollowingTheCluster, ADeposedCoordinatorThatWithdrawsANeedIsCaught) {
  for_each_scene(1, [](Scene& scene) {
    scene.start_wide({.planners_are_silent = true});
    ASSERT_TRUE(scene.within(90, [&] { return scene.seen().progress.need.has_value(); }));
    Progress late = scene.seen().progress;
    late.need.reset();
    Ledger& ledger = scene.cluster.ledger();
    ledger.commit({.puts = {{job_keys::epoch(scene.job), ""}}});
    EXPECT_THAT(
        [&] {
          ledger.commit({.puts = {{job_keys::progress(scene.job), encode(late)}}});
        },
        testing::ThrowsMessage<Bug>(HasSubstr("took a write from epoch")));
  });
}

TEST(FollowingTheCluster, AClusterThatShrinksAndGrowsForEverChangesAPlanOnlyAFewTimes) {
  for_each_scene(5, [](Scene& scene) {
    scene.start_narrow({}, Seconds{1e5});
    for (int round = 0; round < 20; ++round) {
      scene.pass(Seconds{60});
      scene.lose_all_but(kFewNodes);
      scene.pass(Seconds{60});
      scene.bring_back();
    }
    EXPECT_THAT(scene.seen().plans, testing::AllOf(testing::Ge(3), testing::Le(7)));
    EXPECT_EQ(scene.status().progress.first_attempt, FirstAttempt());
  });
}

// The checker sees every transaction. A closed cluster is one that takes its last backup, and an
// upgrade restarts every node in turn.
TEST(FollowingTheCluster, FaultsAtEachMomentOfAChangeKeepEveryPromise) {
  for_each_scene(100, [](Scene& scene) {
    World& world = scene.world;
    const Nature nature{.further_runs = world.chance(0.2), .can_go_on = world.chance(0.8)};
    world.chance(0.5) ? scene.start_wide(nature) : scene.start_narrow(nature, Seconds{300});
    const std::function<bool()> moments[] = {
        [&] { return scene.seen().loan.offer.nodes > 0; },
        [&] { return scene.seen().progress.following.stops_to_grow > 0; },
        [&] { return scene.seen().progress.need.has_value(); },
        [&] { return scene.seen().plans > 1; },
        [&] { return scene.seen().plans > 1 && scene.computes(); }};
    scene.within(60, moments[world.below(std::size(moments))]);
    world.weather = {world.uniform(0, 0.1), world.uniform(0, 0.2), world.uniform(0, 0.1),
                     world.uniform(0, 0.3)};
    const auto coordinator = scene.status().coordinator;
    for (auto faults = 1 + world.below(3); faults > 0; --faults) {
      const MachineNumber victim = coordinator && world.chance(0.5)
                                       ? world.number_of(coordinator->value)
                                       : world.below(kNodesLeft);
      strike(scene.cluster, static_cast<Fault>(world.below(kFaults)), victim,
             world.below(kNodesLeft), Seconds{world.uniform(0.1, 25)});
      scene.pass(Seconds{world.uniform(0, 2)});
    }
    if (world.chance(0.2)) {
      scene.cluster.ledger().commit({.puts = {{kClosedKey, ""}}});
      scene.pass(Seconds{world.uniform(0, 40)});
      scene.cluster.ledger().commit({.deletes = {kClosedKey}});
    }
    for (MachineNumber machine = world.chance(0.2) ? 0 : kNodes; machine < kNodesLeft; ++machine) {
      strike(scene.cluster, Fault::kKill, machine, 0, Seconds{1});
      scene.pass(Seconds{2});
    }
    if (world.chance(0.3)) scene.bring_back();
    scene.pass(Seconds{20});
    world.weather = {};
    scene.expect_done();
    EXPECT_LE(scene.seen().plans, 4);
  });
}

}  // namespace
}  // namespace harrow::simulation
