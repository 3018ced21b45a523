// Jobs that fill a cluster, in which a node fails for good, or stays half dead.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "ledger/nodes/membership.h"
#include "schedule/allocator/allocator.h"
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

  void pass(Seconds time) {
    cluster_->run_until([] { return false; }, time);
  }

  // Whether it saves work within the time, beyond what it has now.
  bool saves_within(const JobId& job, Seconds time) {
    const std::uint64_t done = status(job).progress.steps_done;
    const auto is_further = [&](const GangStatus& gang) { return gang.checkpoint_step > done; };
    return cluster_->run_until([&] { return std::ranges::any_of(status(job).gangs, is_further); },
                               time);
  }

  JobStatus status(const JobId& job) { return *read_job_status(cluster_->ledger(), job); }
  MachineNumber number_of(const NodeId& node) { return cluster_->world().number_of(node.value); }
  void strike_member(const JobId& job, Rank rank, Fault fault) {
    const NodeId node = status(job).gangs.at(0).members.at(rank);
    strike(*cluster_, fault, number_of(node), 0, kForEver);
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

TEST_F(FullCluster, AHalfDeadNodeIsNotHandedFromJobToJob) {
  for (const Fault fault :
       {Fault::kCutFromNodes, Fault::kMute, Fault::kDropLarge, Fault::kTrickle}) {
    start(10);
    const JobId struck = run(5), older = run(2), newest = run(3);
    strike_member(struck, 3, fault);
    pass(Seconds{60});
    const Epoch gang = status(struck).gangs.at(0).epoch;
    for (int minute = 0; minute < 20; ++minute) {
      ASSERT_TRUE(saves_within(struck, Seconds{5}) && saves_within(older, Seconds{5}))
          << int(fault);
      pass(Seconds{60});
    }
    EXPECT_EQ(status(struck).gangs.at(0).epoch, gang);
    EXPECT_EQ(status(older).progress.recoveries, 0u);
    EXPECT_FALSE(saves_within(newest, Seconds{60}));
  }
}

TEST_F(FullCluster, AJobThatHasMadeWayGoesOnOnceTheSuspectIsWellAndIsThenOwedAResumeAgain) {
  start(8);
  const JobId struck = run(5), other = run(3);
  const MachineNumber victim = number_of(status(struck).gangs.at(0).members.at(3));
  strike(*cluster_, Fault::kCutFromNodes, victim, 0, Seconds{100});
  pass(Seconds{100});
  EXPECT_TRUE(saves_within(other, Seconds{55}));
  pass(Seconds{5});
  strike(*cluster_, Fault::kCutFromNodes, victim, 0, kForEver);
  pass(Seconds{5});
  EXPECT_TRUE(saves_within(other, Seconds{50}));
}

TEST_F(FullCluster, AJobTakesItsTurnThoughThatNeedsASuspectAndALaterJobsNodes) {
  start(8);
  const JobId struck = run(5), preempted = run(3), later = run(2);
  const MachineNumber victim = number_of(status(struck).gangs.at(0).members.at(3));
  strike(*cluster_, Fault::kCutFromNodes, victim, 0, Seconds{20});
  ASSERT_TRUE(saves_within(later, Seconds{20}));
  EXPECT_TRUE(saves_within(preempted, Seconds{60}));
  EXPECT_TRUE(saves_within(struck, Seconds{5}));
}

TEST_F(FullCluster, JobsThatNeedAHalfDeadNodeLeaveTimeToOneThatDoesNot) {
  start(5);
  const JobId wide = run(5);
  run(5);
  run(5);
  const JobId narrow = run(4);
  strike_member(wide, 3, Fault::kDropLarge);
  EXPECT_TRUE(saves_within(narrow, Seconds{60}));
}

TEST_F(FullCluster, AJobOnOneNodeLeavesALinkThatHoldsUpOnlyItsCheckpoints) {
  for (const Fault fault : {Fault::kDropLarge, Fault::kTrickle}) {
    start(6);
    const JobId struck = run(1);
    // This moves its gang away from its coordinator.
    strike(*cluster_, Fault::kSlowDisk, number_of(*status(struck).coordinator), 0, Seconds{20});
    pass(Seconds{400});
    ASSERT_NE(status(struck).gangs.at(0).members.at(0), status(struck).coordinator);
    run(5);
    strike_member(struck, 0, fault);
    pass(Seconds{1});
    EXPECT_TRUE(saves_within(struck, Seconds{55})) << int(fault);
  }
}

TEST_F(FullCluster, AJobDoesNotPutUpWithASlowNodeWhileOthersCouldMakeWay) {
  for (const Fault fault : {Fault::kTrickle, Fault::kSlowDisk}) {
    start(7);
    const JobId struck = run(4);
    run(2);
    strike_member(struck, 3, fault);
    pass(Seconds{40});
    strike_member(struck, 2, Fault::kKill);  // The slow one is the only idle node.
    pass(Seconds{55});
    const std::uint64_t done = status(struck).progress.steps_done;
    pass(Seconds{20});
    EXPECT_GT(status(struck).progress.steps_done, done + 10 * 4 * kPace) << int(fault);
  }
}

TEST_F(FullCluster, AGangThatIsRecalledWhileItRestoresIsNotWaitedFor) {
  start(6);
  const JobId small = run(1);
  const JobShape shape{
      .slice_steps = 1'000'000, .min_nodes = 2, .gang_size = 5, .work = Seconds{1e5}};
  const JobId slow =
      cluster_->submit("bob", shape, {.steps_per_node_second = kPace, .restore_time = Seconds{40}});
  pass(Seconds{20});
  strike_member(slow, 4, Fault::kKill);
  strike_member(small, 0, Fault::kKill);
  const Seconds struck_at = cluster_->world().now();
  pass(Seconds{1});
  EXPECT_TRUE(saves_within(small, Seconds{20}));
  EXPECT_TRUE(saves_within(slow, struck_at + Seconds{60} - cluster_->world().now()));
}

TEST_F(FullCluster, AJobThatIsAlwaysRecalledWhileItRestoresStillEnds) {
  start(5);
  const JobShape shape{.slice_steps = 70, .min_nodes = 5, .gang_size = 5, .work = Seconds{1e4}};
  const JobId slow = cluster_->submit("ann", shape, {.restore_time = Seconds{100}});
  while (status(slow).state != JobState::kDone && cluster_->world().now() < Seconds{2e4}) {
    const JobId tiny = cluster_->submit("bob", {.slice_steps = 1, .work = Seconds{0.1}}, {kPace});
    cluster_->run_until([&] { return status(tiny).state == JobState::kDone; }, kForEver);
  }
  EXPECT_EQ(status(slow).state, JobState::kDone);
}

TEST_F(FullCluster, AJobGoesOnInTimeThoughTheAllocatorAndItsCoordinatorCannotCommit) {
  start(7);
  const JobId job = run(3);
  run(2);
  const NodeId allocator = find_tenure(cluster_->ledger(), schedule::kAllocatorRole)->holder;
  for (const NodeId& node : {allocator, *status(job).coordinator}) {
    strike(*cluster_, Fault::kLoseCommits, number_of(node), 0, kForEver);
  }
  EXPECT_TRUE(saves_within(job, Seconds{40}));
}

TEST_F(FullCluster, ACoordinatorThatKeepsLosingOneMemberDoesNotBlameItself) {
  for (const Fault fault : {Fault::kCutFromNodes, Fault::kMute}) {
    start(8);
    const JobId struck = run(5), older = run(2);
    run(1);
    const Epoch gang = status(older).gangs.at(0).epoch;
    strike_member(struck, 3, fault);
    pass(Seconds{1});
    EXPECT_TRUE(saves_within(struck, Seconds{45}));
    pass(Seconds{100});
    ASSERT_THAT(status(older).gangs, testing::SizeIs(1));
    EXPECT_EQ(status(older).gangs[0].epoch, gang) << int(fault);
  }
}

TEST_F(FullCluster, ADeposedCoordinatorIsLeftThoughItsSuccessorCommitsNothingEither) {
  start(7);
  const JobId job = run(1);
  const NodeId first = *status(job).coordinator;
  strike_member(job, 0, Fault::kDropLarge);
  ASSERT_TRUE(cluster_->run_until([&] { return status(job).coordinator != first; }, Seconds{30}));
  strike(*cluster_, Fault::kLoseCommits, number_of(*status(job).coordinator), 0, kForEver);
  EXPECT_TRUE(saves_within(job, Seconds{32}));
}

TEST_F(FullCluster, AJobThatIsStruckWhileItMakesWayIsOwedAResumeToo) {
  for (const Fault fault : {Fault::kKill, Fault::kPause, Fault::kCutFromNodes}) {
    start(10);
    const JobId first = run(4);
    run(4);
    const JobId newest = run(2, kForEver, false);
    strike_member(first, 3, Fault::kKill);
    const auto makes_way = [&] {
      return status(newest).reason.find("made way") != std::string::npos;
    };
    ASSERT_TRUE(cluster_->run_until(makes_way, Seconds{30}));
    const Epoch gang = status(newest).gangs.at(0).epoch;
    strike_member(newest, status(newest).gangs[0].members[0] == status(newest).coordinator, fault);
    pass(Seconds{55});
    EXPECT_TRUE(saves_within(first, Seconds{5})) << int(fault);
    ASSERT_THAT(status(newest).gangs, testing::SizeIs(1)) << int(fault);
    EXPECT_NE(status(newest).gangs[0].epoch, gang);
    EXPECT_GT(status(newest).gangs[0].current_step, 0u);
  }
}

TEST_F(FullCluster, NoWorkIsThrownAwayForAJobThatADrainHasStopped) {
  start(6);
  const JobId drained = run(4), unsaved = run(2, Seconds{300}, false);
  const Epoch gang = status(unsaved).gangs.at(0).epoch;
  mark_as_draining(cluster_->ledger(), status(drained).gangs.at(0).members.at(3));
  pass(Seconds{250});
  ASSERT_THAT(status(unsaved).gangs, testing::SizeIs(1));
  EXPECT_EQ(status(unsaved).gangs[0].epoch, gang);
  EXPECT_TRUE(saves_within(drained, Seconds{100}));
}

}  // namespace
}  // namespace harrow::simulation
