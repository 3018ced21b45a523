// What a client sees of a job while its coordinator works round one particular fault.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr Seconds kForEver{1e4};

class Recovery : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  void start(std::size_t nodes, const JobShape& shape) {
    cluster_.emplace(ClusterSettings{.nodes = nodes, .checkpoint_interval = Seconds{2}});
    job_ = cluster_->submit("ann", shape, {.steps_per_node_second = 10});
    watch(Seconds{10});
  }

  JobStatus status() { return *read_job_status(cluster_->ledger(), job_); }

  MachineNumber member(Rank rank) {
    return cluster_->world().number_of(status().gangs.at(0).members.at(rank).value);
  }

  // The job's status after each change to the ledger.
  std::vector<JobStatus> watch(Seconds time) {
    std::vector<JobStatus> seen;
    const auto look = [&] {
      seen.push_back(status());
      return false;
    };
    cluster_->run_until(look, time);
    return seen;
  }

  std::optional<Cluster> cluster_;
  JobId job_;
};

TEST_F(Recovery, OneMemberThatCannotReadACheckpointDoesNotCostTheJobThatCheckpoint) {
  for (const std::size_t nodes : {4, 8}) {
    start(nodes, {.slice_steps = 100'000, .min_nodes = 4, .gang_size = 4});
    const std::uint64_t saved = status().gangs.at(0).checkpoint_step;
    strike(*cluster_, Fault::kDamageWire, member(2), 0, Seconds{100});
    for (const JobStatus& seen : watch(Seconds{160})) {
      for (const GangStatus& gang : seen.gangs) ASSERT_GE(gang.current_step, saved) << nodes;
    }
    EXPECT_GT(status().gangs.at(0).checkpoint_step, saved);
  }
}

TEST_F(Recovery, ALostCheckpointIsGivenUpAtOnceEvenWithNoNodeToSpare) {
  start(4, {.slice_steps = 100'000, .min_nodes = 4, .gang_size = 4});
  const MachineNumber victim = member(1);
  strike(*cluster_, Fault::kKill, victim, 0, Seconds{1});
  strike(*cluster_, Fault::kLoseCheckpoints, victim, 0, {});
  watch(Seconds{8});
  EXPECT_EQ(status().gangs.at(0).resumed_at, 0u);
  EXPECT_TRUE(status().gangs.at(0).resumed_time);
}

TEST_F(Recovery, SumsThatHaveLostAllTheirHoldersAreComputedAgainWhateverElseFails) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster({.seed = seed, .nodes = 7});
    World& world = cluster.world();
    const JobShape shape{.slices = 16, .slice_steps = 100, .min_nodes = 2, .gang_size = 2};
    const JobId job = cluster.submit("ann", shape, {.steps_per_node_second = 20});
    const Checker::Job& seen = cluster.checker().jobs().at(job);
    ASSERT_TRUE(cluster.run_until([&] { return seen.committed.size() >= 8; }, Seconds{100}));
    for (const std::uint64_t task : seen.committed) {
      if (task % 3 == 0) cluster.lose_sum(job, task);
    }
    cluster.run_until([&] { return seen.committed.size() == 16; }, Seconds{100});
    cluster.run_until([] { return false; }, Seconds{world.uniform(0, 6)});
    strike(cluster, static_cast<Fault>(world.below(kFaults)), world.below(7), world.below(7),
           Seconds{world.uniform(0.1, 25)});
    ASSERT_TRUE(cluster.run_until([&] { return cluster.all_ended(); }, Seconds{120}));
    EXPECT_EQ(seen.end->state, JobState::kDone);
    EXPECT_THAT(seen.lost, testing::IsEmpty());
  }
}

TEST_F(Recovery, AJobWhoseGangsKeepBreakingSaysSoUntilItRunsSteadily) {
  start(8, {.slice_steps = 100'000, .min_nodes = 4, .gang_size = 4});
  for (int breaks = 0; breaks < 3; ++breaks) {
    EXPECT_EQ(status().reason, "");
    const MachineNumber victim =
        member(status().gangs.at(0).members[1] == status().coordinator ? 2 : 1);
    strike(*cluster_, Fault::kKill, victim, 0, Seconds{1});
    watch(Seconds{20});
  }
  EXPECT_EQ(status().state, JobState::kRunning);
  EXPECT_THAT(status().reason, testing::HasSubstr("its gangs keep breaking: 3 broke within 40 s"));
  watch(Seconds{120});
  EXPECT_EQ(status().reason, "");
}

TEST_F(Recovery, AJobThatHasSpareNodesIsNeverShownAsPaused) {
  start(8, {.slice_steps = 100'000, .min_nodes = 3, .gang_size = 3});
  strike(*cluster_, Fault::kCutLink, member(1), member(2), kForEver);
  for (const JobStatus& seen : watch(Seconds{40})) {
    ASSERT_EQ(seen.state, JobState::kRunning) << seen.reason;
  }
  EXPECT_TRUE(status().gangs.at(0).resumed_time);
}

TEST_F(Recovery, ACoordinatorThatReachesNobodyIsSoonReplacedThoughItsOwnGangLingers) {
  cluster_.emplace(ClusterSettings{.nodes = 7});
  job_ = cluster_->submit("ann", {.slices = 4, .slice_steps = 1}, {.steps_per_node_second = 0.01});
  cluster_->run_until([&] { return status().coordinator.has_value(); }, Seconds{5});
  const NodeId first = status().coordinator.value();
  strike(*cluster_, Fault::kCutFromNodes, cluster_->world().number_of(first.value), 0, kForEver);
  watch(Seconds{8});
  EXPECT_NE(status().coordinator, first);
}

TEST_F(Recovery, AMemberWhoseDiskCrawlsIsLeftOut) {
  start(7, {.slice_steps = 4000, .min_nodes = 4, .gang_size = 4});
  strike(*cluster_, Fault::kSlowDisk, member(2), 0, kForEver);
  watch(Seconds{150});
  EXPECT_EQ(status().state, JobState::kDone);
}

TEST_F(Recovery, AJobThatSpinsWhereverItGoesFailsAtTheThirdNodeWhoeverCoordinates) {
  cluster_.emplace(ClusterSettings{.nodes = 7});
  job_ = cluster_->submit("ann", {.slice_steps = 100, .min_nodes = 1, .gang_size = 1},
                          {.steps_per_node_second = 10, .poisoned = true, .spins = true});
  watch(Seconds{15});
  ASSERT_EQ(status().progress.spins, 1u);
  const NodeId first = status().coordinator.value();
  strike(*cluster_, Fault::kHangRoles, cluster_->world().number_of(first.value), 0, kForEver);
  watch(Seconds{120});
  EXPECT_EQ(status().state, JobState::kFailed);
  EXPECT_EQ(status().progress.spins, 3u);
}

TEST_F(Recovery, AJobPutsUpWithSlowDisksIfItCanGetNoBetter) {
  for (const auto& [nodes, slow] : {std::pair{7u, 7u}, {4u, 1u}}) {
    start(nodes, {.slice_steps = 500, .min_nodes = 4, .gang_size = 4});
    for (MachineNumber machine = 0; machine < slow; ++machine) {
      strike(*cluster_, Fault::kSlowDisk, machine, 0, kForEver);
    }
    watch(Seconds{600});
    EXPECT_EQ(status().state, JobState::kDone);
    EXPECT_LE(status().progress.recoveries, 2u);
  }
}

TEST_F(Recovery, AJobResumesWithinAMinuteOfAnyTwoFaultsAtOnce) {
  const Fault faults[] = {Fault::kKill,          Fault::kPause, Fault::kCutFromNodes,
                          Fault::kCutFromLedger, Fault::kMute,  Fault::kCutLink,
                          Fault::kDamageWire};
  for (const Fault first : faults) {
    for (const Fault second : faults) {
      for (Rank victim = 0; victim < 6; ++victim) {
        start(7, {.slice_steps = 100'000, .min_nodes = 4, .gang_size = 6});
        const std::uint64_t reached = status().gangs.at(0).checkpoint_step;
        const auto other = [&](Rank offset) { return member((victim + offset) % 6); };
        strike(*cluster_, first, other(0), other(2), kForEver);
        strike(*cluster_, second, other(1), other(3), kForEver);
        const auto resumed = [&] {
          return std::ranges::any_of(status().gangs, [&](const GangStatus& gang) {
            return gang.resumed_time && gang.resumed_at >= reached;
          });
        };
        EXPECT_TRUE(cluster_->run_until(resumed, Seconds{50}))
            << int(first) << " and " << int(second) << " from rank " << victim;
      }
    }
  }
}

TEST_F(Recovery, AJobThatNoDiskHasRoomForPausesLetsItsNodesGoAndContinuesByItself) {
  start(64, {.slice_steps = 1000, .min_nodes = 4, .gang_size = 4});
  for (MachineNumber machine = 0; machine < 64; ++machine) {
    strike(*cluster_, Fault::kFillDisk, machine, 0, Seconds{300});
  }
  watch(Seconds{100});
  int paused = 0;
  for (int second = 0; second < 180; ++second) {
    const JobStatus seen = watch(Seconds{1}).back();
    paused += seen.state == JobState::kPaused && seen.gangs.empty();
  }
  EXPECT_GT(paused, 90);
  watch(Seconds{100});
  EXPECT_EQ(status().state, JobState::kDone);
}

TEST_F(Recovery, AJobThatWaitsForDiskRoomDoesNotHoldUpOneThatNeedsEveryNode) {
  start(7, {.slice_steps = 150});
  for (MachineNumber machine = 0; machine < 7; ++machine) {
    strike(*cluster_, Fault::kFillDisk, machine, 0, kForEver);
  }
  ASSERT_TRUE(cluster_->run_until([&] { return status().state == JobState::kPaused; }, kForEver));
  job_ = cluster_->submit("ann", {.slice_steps = 1000, .min_nodes = 7, .gang_size = 7}, {});
  EXPECT_TRUE(cluster_->run_until([&] { return status().progress.steps_done > 0; }, Seconds{60}))
      << status().reason;
}

TEST_F(Recovery, AGangDoesWithoutAMemberThatHasNoRoomForCheckpoints) {
  for (const auto& [nodes, fewest] : {std::pair{4u, 3u}, {5u, 4u}}) {
    start(nodes, {.slice_steps = 100'000, .min_nodes = fewest, .gang_size = 4});
    strike(*cluster_, Fault::kFillDisk, member(2), 0, kForEver);
    watch(Seconds{400});
    const GangStatus gang = status().gangs.at(0);
    EXPECT_LT(gang.current_step - gang.checkpoint_step, 200u) << nodes;
    EXPECT_EQ(status().progress.recoveries, 1u) << nodes;
  }
}

// See Z61.
TEST_F(Recovery, AGangDoesWithoutAsManyFullMembersAsAFileHasCopies) {
  start(12, {.slice_steps = 100'000, .min_nodes = 8, .gang_size = 8});
  for (const Rank rank : {2, 4, 6}) strike(*cluster_, Fault::kFillDisk, member(rank), 0, kForEver);
  watch(Seconds{100});
  const GangStatus gang = status().gangs.at(0);
  EXPECT_LT(gang.current_step - gang.checkpoint_step, 400u);
}

TEST_F(Recovery, AGangThatCannotDoWithoutAFullMemberComputesOn) {
  start(4, {.slice_steps = 4000, .min_nodes = 4, .gang_size = 4});
  strike(*cluster_, Fault::kFillDisk, member(2), 0, kForEver);
  watch(Seconds{100});
  EXPECT_EQ(status().state, JobState::kDone);
  EXPECT_EQ(status().progress.recoveries, 0u);
}

TEST_F(Recovery, AJobStopsChangingMembersWhenNoneHasRoomForCheckpoints) {
  start(16, {.slice_steps = 100'000});
  for (MachineNumber machine = 0; machine < 16; ++machine) {
    strike(*cluster_, Fault::kFillDisk, machine, 0, kForEver);
  }
  watch(Seconds{200});
  EXPECT_LE(status().progress.recoveries, 2u);
  EXPECT_GT(status().gangs.at(0).current_step, 1500u);
}

TEST_F(Recovery, TheRangesOfASecondRunAreToldFromThoseOfTheFirst) {
  start(4, {.slices = 2, .slice_steps = 100'000, .runs = 2});
  std::vector<std::uint64_t> ranges;
  for (const GangStatus& gang : status().gangs) ranges.push_back(gang.range);
  EXPECT_THAT(ranges, testing::UnorderedElementsAre(0, 1, 2, 3));
}

TEST_F(Recovery, TheWorkThatSlicesShareShowsProgressInEachRun) {
  start(4,
        {.slices = 2, .slices_per_range = 2, .invariant_steps = 1000, .slice_steps = 1, .runs = 2});
  ASSERT_EQ(status().gangs.size(), 2u);
  EXPECT_EQ(status().shape().steps(), 2004u);
  EXPECT_EQ(status().progress.steps_done,
            status().gangs[0].current_step + status().gangs[1].current_step);
}

TEST_F(Recovery, NodesWithFullDisksAreNotPutIntoGangs) {
  cluster_.emplace(ClusterSettings{.nodes = 9});
  for (const MachineNumber full : {3, 4}) strike(*cluster_, Fault::kFillDisk, full, 0, kForEver);
  cluster_->run_until([] { return false; }, Seconds{5});
  std::uint64_t recoveries = 0;
  for (int round = 0; round < 20; ++round) {
    job_ = cluster_->submit("ann", {.slices = 18, .slice_steps = 1}, {});
    ASSERT_TRUE(cluster_->run_until([&] { return cluster_->all_ended(); }, Seconds{60}));
    recoveries += status().progress.recoveries;
  }
  EXPECT_EQ(recoveries, 0u);
}

}  // namespace
}  // namespace harrow::simulation
