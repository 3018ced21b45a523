// Faults that break nothing outright, and must not hold a job all the same; and troubles that are
// no node's fault, and must move no job.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/tunables.h"
#include "plan/tunables.h"
#include "schedule/allocator/allocator.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

using testing::HasSubstr;

constexpr Seconds kForEver{1e4};
constexpr Seconds kInTime{45};  // The rest of the 60 s is for restoring.
constexpr double kPace = 10;    // Steps for each node and second.

JobShape long_job(Rank fewest, Rank most) {
  return {.slice_steps = 1'000'000,
          .min_nodes = fewest,
          .gang_size = most,
          .work = Seconds{1e6 / kPace}};
}

class Standstill : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(std::getenv("HARROW_LOG") ? spdlog::level::debug : spdlog::level::off);
  }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  void start(std::size_t nodes, std::uint64_t seed = 0, std::vector<Bytes> disks = {}) {
    cluster_.emplace(ClusterSettings{
        .seed = seed, .nodes = nodes, .checkpoint_interval = Seconds{2}, .disks = disks});
  }

  JobId run(const JobShape& shape, Nature nature = {kPace}, const std::string& owner = "ann") {
    const JobId job = cluster_->submit(owner, shape, nature);
    pass(Seconds{cluster_->world().uniform(10, 14)});
    return job;
  }

  void pass(Seconds time) {
    cluster_->run_until([] { return false; }, time);
  }

  JobStatus status(const JobId& job) { return *read_job_status(cluster_->ledger(), job); }
  MachineNumber number(const NodeId& node) { return cluster_->world().number_of(node.value); }
  MachineNumber member(const JobId& job, Rank rank) {
    const GangStatus gang = status(job).gangs.at(0);
    return number(gang.members.at(rank % gang.members.size()));
  }

  // Whether a new gang has soon saved a few seconds' work, and the job then keeps up its pace.
  bool goes_on(const JobId& job, const GangStatus& before) {
    const auto resumed = [&] {
      return std::ranges::any_of(status(job).gangs, [&](const GangStatus& gang) {
        return gang.epoch != before.epoch && gang.resumed_at &&
               gang.checkpoint_step > std::max(*gang.resumed_at, before.checkpoint_step) + kPace;
      });
    };
    if (!cluster_->run_until(resumed, kInTime + Seconds{4})) return false;
    const JobStatus then = status(job);
    pass(Seconds{100});
    return status(job).progress.steps_done - then.progress.steps_done >
           70 * kPace * then.shape().min_nodes;
  }

  std::optional<Cluster> cluster_;
};

TEST_F(Standstill, ACoordinatorThatCannotCommitIsReplaced) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    start(7, seed);
    const JobId job = run(long_job(1 + seed % 4, 4));
    const JobStatus before = status(job);
    strike(*cluster_, Fault::kLoseCommits, number(*before.coordinator), 0, kForEver);
    EXPECT_TRUE(goes_on(job, before.gangs.at(0))) << seed;
    EXPECT_NE(status(job).coordinator, before.coordinator);
  }
}

TEST_F(Standstill, ACoordinatorThatCannotEvenClaimItsJobIsReplaced) {
  start(7);
  for (const MachineNumber machine : {1, 2})
    strike(*cluster_, Fault::kLoseCommits, machine, 0, kForEver);
  const JobId job = cluster_->submit("ann", long_job(1, 1), {kPace});
  EXPECT_TRUE(
      cluster_->run_until([&] { return status(job).progress.steps_done > 0; }, Seconds{55}));
}

TEST_F(Standstill, ShortJobsDoNotEachFindOutTheSameHalfDeadNodes) {
  for (const Rank width : {1, 7}) {
    for (const std::vector<MachineNumber>& bad : {std::vector<MachineNumber>{1}, {4}, {1, 2}}) {
      start(7);
      pass(Seconds{5});
      for (const MachineNumber one : bad) strike(*cluster_, Fault::kDropLarge, one, 0, kForEver);
      const JobShape shape{.slice_steps = 20 * width,
                           .min_nodes = 1,
                           .gang_size = width,
                           .work = Seconds{2 * width}};
      int delayed = 0;
      for (int job = 0; job < 10; ++job) {
        const Seconds began = cluster_->world().now();
        cluster_->submit("ann", shape, {kPace});
        ASSERT_TRUE(cluster_->run_until([&] { return cluster_->all_ended(); }, Seconds{100}));
        delayed += cluster_->world().now() - began > Seconds{8};
      }
      EXPECT_LE(delayed, 2) << width << " wide, with node " << bad.back();
    }
  }
}

TEST_F(Standstill, TwoHalfDeadNodesLeaveAJobTheTimeForTheLedgersLeadToMove) {
  constexpr Seconds kMovingTheLead{25};  // The simulated ledger has no leader.
  start(7);
  for (const MachineNumber machine : {1, 2})
    strike(*cluster_, Fault::kLoseCommits, machine, 0, kForEver);
  const JobId job = cluster_->submit("ann", long_job(1, 1), {kPace});
  const bool in_time = cluster_->run_until([&] { return status(job).progress.steps_done > 0; },
                                           Seconds{60} - kMovingTheLead);
  EXPECT_TRUE(in_time);
}

TEST_F(Standstill, AGangThatDiedWithItsCoordinatorIsSoonUnlistedThoughTheAllocatorDiesNext) {
  for (const bool allocator_dies : {false, true}) {
    start(7);
    const JobId job = run(long_job(2, 2));
    const GangStatus gang = status(job).gangs.at(0);
    World& world = cluster_->world();
    // Each falls silent just after it has renewed its lease. A closed port would be noticed sooner.
    const auto silence = [&](const NodeId& node) {
      strike(*cluster_, Fault::kPause, number(node), 0, kForEver);
    };
    const Seconds first{1.1 - std::fmod(world.now().count(), 1)};
    world.after(first, [&] { silence(*status(job).coordinator); });
    world.after(first + kLeaseLifetime, [&] {
      const Tenure allocator = find_tenure(cluster_->ledger(), schedule::kAllocatorRole).value();
      if (allocator_dies) silence(allocator.holder);
    });
    bool listed = false;
    world.after(first + Seconds{20}, [&] {
      listed = std::ranges::count(status(job).gangs, gang.epoch, &GangStatus::epoch) > 0;
    });
    pass(Seconds{25});
    EXPECT_FALSE(listed) << allocator_dies;
  }
}

TEST_F(Standstill, AJobLeavesALinkThatIsBadButNotCut) {
  for (const Fault fault :
       {Fault::kDropLarge, Fault::kDropLargeOnALink, Fault::kTrickle, Fault::kTrickleOnALink}) {
    const bool one_link = fault == Fault::kDropLargeOnALink || fault == Fault::kTrickleOnALink;
    for (const Rank size : {1, 2, 3, 6}) {
      for (Rank victim = 0; victim < size && !(one_link && size == 1); ++victim) {
        for (const std::size_t nodes : {std::max(size + 1, 5u), 20u}) {
          start(nodes, victim);
          const JobId job = run(long_job(size, size));
          const GangStatus before = status(job).gangs.at(0);
          strike(*cluster_, fault, member(job, victim), member(job, victim + 1), kForEver);
          EXPECT_TRUE(goes_on(job, before)) << "fault " << int(fault) << " at rank " << victim
                                            << " of " << size << " on " << nodes;
        }
      }
    }
  }
}

TEST_F(Standstill, ALinkThatDropsLargeMessagesBreaksOnlyOneGang) {
  for (Rank seed = 0; seed < 16; ++seed) {
    start(7, seed);
    const JobId job = run(long_job(4, 4));
    const GangStatus before = status(job).gangs.at(0);
    strike(*cluster_, Fault::kDropLargeOnALink, member(job, seed), member(job, seed + 1), kForEver);
    EXPECT_TRUE(goes_on(job, before));
    EXPECT_EQ(status(job).progress.breaks.count, 1u) << seed;
  }
}

// A known issue, which is expected to fail: see journal/bugs/S14e-slow-resume.md.
TEST_F(Standstill, ABadLinkIsNotYetLeftAsSoonAsPlansAssume) {
  int late = 0;
  for (const Fault fault : {Fault::kDropLarge, Fault::kDropLargeOnALink, Fault::kTrickle}) {
    for (Rank victim = 0; victim < 4; ++victim) {
      start(7, victim);
      const JobId job = run(long_job(4, 4));
      const Epoch struck = status(job).gangs.at(0).epoch;
      strike(*cluster_, fault, member(job, victim), member(job, victim + 1), kForEver);
      pass(kFailureNoticeTime);
      late += std::ranges::count(status(job).gangs, struck, &GangStatus::epoch);
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

// Known issues, which are expected to fail: see journal/bugs/N1031-waits-in-a-full-cluster.md.
TEST_F(Standstill, AJobThatNeedsEveryNodeDoesNotYetGetPastABadLink) {
  start(7);
  const JobId job = run(long_job(7, 7));
  const GangStatus before = status(job).gangs.at(0);
  strike(*cluster_, Fault::kTrickle, member(job, 3), member(job, 4), kForEver);
  const bool went_on = goes_on(job, before);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(went_on), "went_on");
}

TEST_F(Standstill, AJobThatMadeWayForAnotherOwnerDoesNotYetGoOnWithinAMinute) {
  start(7);
  run(long_job(2, 2));
  const JobId job = run(long_job(4, 4));
  const auto runs = [&] { return status(job).state == JobState::kRunning; };
  ASSERT_TRUE(runs());
  cluster_->submit("bob", long_job(2, 2), {kPace});
  ASSERT_TRUE(cluster_->run_until([&] { return !runs(); }, Seconds{300}));
  const bool went_on = cluster_->run_until(runs, Seconds{60});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(went_on), "went_on");
}

TEST_F(Standstill, AJobLeavesTwoBadLinksAtOnce) {
  const Fault faults[] = {Fault::kDropLargeOnALink, Fault::kTrickle, Fault::kTrickleOnALink,
                          Fault::kKill};
  for (const Fault first : faults) {
    for (const Fault second : faults) {
      for (Rank victim = 0; victim < 6; ++victim) {
        start(8, victim);
        const JobId job = run(long_job(4, 6));
        const GangStatus before = status(job).gangs.at(0);
        const auto other = [&](Rank offset) { return member(job, victim + offset); };
        strike(*cluster_, first, other(0), other(2), kForEver);
        strike(*cluster_, second, other(1), other(3), kForEver);
        EXPECT_TRUE(goes_on(job, before))
            << int(first) << " and " << int(second) << " from rank " << victim;
      }
    }
  }
}

TEST_F(Standstill, AJobLeavesALinkThatWasBadFromItsStart) {
  start(8);
  strike(*cluster_, Fault::kTrickle, 2, 0, kForEver);
  const JobId job = cluster_->submit("ann", long_job(4, 4), {kPace});
  EXPECT_TRUE(cluster_->run_until([&] { return status(job).progress.steps_done > 100; }, kInTime));
}

TEST_F(Standstill, AGangWhoseOwnConnectionsTrickleIsFormedAnew) {
  start(8);
  const JobId job = run(long_job(4, 4));
  const GangStatus before = status(job).gangs.at(0);
  cluster_->members().spoil_connections();
  EXPECT_TRUE(goes_on(job, before));
}

TEST_F(Standstill, AJobThatCannotDoWithoutASlowNodeKeepsItAndSaysSo) {
  for (const Fault fault : {Fault::kTrickle, Fault::kSlowDisk}) {
    start(5);
    const JobId job = run(long_job(5, 5));
    const MachineNumber victim =
        member(job, status(job).coordinator == status(job).gangs[0].members[3] ? 2 : 3);
    strike(*cluster_, fault, victim, 0, Seconds{400});
    pass(Seconds{390});
    EXPECT_EQ(status(job).progress.recoveries, 1u);
    EXPECT_THAT(status(job).reason, HasSubstr(fmt::format("it is slowed by node {}", victim)));
    pass(Seconds{30});
    EXPECT_EQ(status(job).reason, "");
  }
}

TEST_F(Standstill, ASlowNodeThatWasKeptIsLeftOnceThereIsABetterOne) {
  for (const Fault fault : {Fault::kTrickle, Fault::kSlowDisk}) {
    start(6);
    strike(*cluster_, Fault::kKill, 5, 0, Seconds{150});
    pass(Seconds{12});
    const JobId job = run(long_job(5, 5));
    strike(*cluster_, fault, member(job, 3), 0, kForEver);
    pass(Seconds{115});
    EXPECT_TRUE(goes_on(job, status(job).gangs.at(0))) << int(fault);
  }
}

TEST_F(Standstill, AMemberThatSpinsUnnoticedByItsNodeIsLeft) {
  start(7);
  const JobId job = run(long_job(4, 4));
  const GangStatus before = status(job).gangs.at(0);
  cluster_->world().machines[member(job, 2)].spins_until = kForEver;
  EXPECT_TRUE(goes_on(job, before));
}

TEST_F(Standstill, AFirstOrOnlyMemberInALoopThatTicksIsLeft) {
  for (const Rank size : {1, 2, 4}) {
    start(5);
    const JobId job = run(long_job(size, size));
    const GangStatus before = status(job).gangs.at(0);
    auto& machine = cluster_->world().machines[member(job, 0)];
    machine.spins_until = kForEver;
    machine.overruns_since = cluster_->world().now();
    EXPECT_TRUE(goes_on(job, before)) << size;
  }
}

TEST_F(Standstill, AnOverrunDoesNotProlongTheWaitForALaterHoldout) {
  start(7);
  const JobId job = run(long_job(4, 4));
  GangStatus before = status(job).gangs.at(0);
  auto& machine = cluster_->world().machines[member(job, 0)];
  machine.spins_until = kForEver;
  machine.overruns_since = cluster_->world().now();
  ASSERT_TRUE(goes_on(job, before));

  before = status(job).gangs.at(0);
  cluster_->world().machines[member(job, 2)].spins_until = kForEver;
  EXPECT_TRUE(goes_on(job, before));
}

TEST_F(Standstill, APieceThatIsSlowOnEveryNodeIsGivenItsTimeInTheEnd) {
  start(5);
  const JobId job = run(long_job(1, 1));
  for (auto& machine : cluster_->world().machines) machine.overruns_since = cluster_->world().now();
  pass(Seconds{900});  // A node is left after 25, 50, 100, 200 and 400 s.
  EXPECT_EQ(status(job).progress.recoveries, 5u);
  pass(Seconds{600});
  EXPECT_EQ(status(job).progress.recoveries, 5u);
  EXPECT_EQ(status(job).state, JobState::kRunning);
}

TEST_F(Standstill, AMemberThatOverrunsWhileItsPeersAreBusyIsKept) {
  start(5);
  const JobId job = run(long_job(2, 2));
  cluster_->world().machines[member(job, 0)].overruns_since = cluster_->world().now();
  pass(Seconds{200});
  EXPECT_EQ(status(job).progress.recoveries, 0u);
}

// Only its own node can find that it spins, which tests/test_spinning.py shows.
TEST_F(Standstill, AJobWhoseFirstMemberStandsStillUnnoticedSaysSo) {
  start(7);
  const JobId job = run(long_job(4, 4));
  cluster_->world().machines[member(job, 0)].spins_until = kForEver;
  pass(Seconds{70});
  EXPECT_THAT(status(job).reason, HasSubstr("has shown no progress"));
}

TEST_F(Standstill, ASlowNetworkOrAnOverloadedHostMovesNoJob) {
  for (const double slowness : {1.0, 8.0, 30.0, 300.0, 3000.0}) {
    for (double World::*trouble : {&World::network_slowness, &World::overload}) {
      for (const bool from_the_start : {true, false}) {
        start(24);
        if (from_the_start) cluster_->world().*trouble = slowness;
        std::vector<JobId> jobs;
        for (const Rank size : {1, 2, 3, 4, 9}) jobs.push_back(run(long_job(size, size)));
        cluster_->world().*trouble = slowness;
        pass(Seconds{300});
        for (const JobId& job : jobs) {
          EXPECT_EQ(status(job).progress.recoveries, 0u) << slowness;
          EXPECT_EQ(cluster_->checker().jobs().at(job).loan.placement, 1u) << slowness;
        }
      }
    }
  }
}

TEST_F(Standstill, ASlowNetworkBreaksNoGangWheneverItRecovers) {
  for (const double slowness : {300.0, 3000.0}) {
    for (std::uint64_t seed = 0; seed < 300; ++seed) {
      const Seconds lasts{0.2 * seed};
      start(7, seed);
      const JobId job = run(long_job(7, 7));
      cluster_->world().network_slowness = slowness;
      pass(lasts);
      cluster_->world().network_slowness = 1;
      pass(Seconds{20});
      EXPECT_EQ(status(job).progress.recoveries, 0u) << slowness << " for " << lasts.count();
    }
  }
}

TEST_F(Standstill, ABadLinkIsLeftInTimeWheneverItFollowsASlowSpell) {
  for (double World::*trouble : {&World::network_slowness, &World::overload}) {
    for (Rank seed = 0; seed < 60; ++seed) {
      start(7, seed);
      const JobId job = run(long_job(4, 4));
      const GangStatus before = status(job).gangs.at(0);
      cluster_->world().*trouble = 300;
      pass(Seconds{2.5 * seed});
      cluster_->world().*trouble = 1;
      pass(Seconds{seed % 3 == 0 ? 10 : 0});
      strike(*cluster_, Fault::kTrickle, member(job, seed), 0, kForEver);
      EXPECT_TRUE(goes_on(job, before)) << seed;
    }
  }
}

TEST_F(Standstill, ANightOn512SoundNodesMovesNoJobForBeingStuck) {
  start(512);
  for (Rank user = 0; user < 40; ++user) {
    const Rank fewest = 1 + user % 5 * 6;
    JobShape shape{.slices = user % 3 ? 1u : 8u,
                   .slice_steps = 100 * fewest,
                   .min_nodes = fewest,
                   .gang_size = fewest + user % 7};
    shape.work = Seconds{shape.steps() / kPace};
    // Some take fifty times as long as predicted.
    if (user % 4 == 0) shape.work /= 50;
    cluster_->submit(std::to_string(user), shape, {kPace});
  }
  ASSERT_TRUE(cluster_->run_until([&] { return cluster_->all_ended(); }, Seconds{600}));
  for (const auto& [id, job] : cluster_->checker().jobs()) {
    EXPECT_EQ(job.progress.recoveries + job.progress.breaks.count, 0u);
    EXPECT_TRUE(job.loan.deposed.empty());
  }
}

TEST_F(Standstill, ACoordinatorWithNothingToTellIsNotReplaced) {
  start(5);
  for (MachineNumber machine = 1; machine < 5; ++machine)
    cluster_->world().machines[machine].slowness = 1e9;
  const JobId job = run(long_job(5, 5));
  strike(*cluster_, Fault::kKill, member(job, 4), 0, kForEver);
  pass(Seconds{20});
  const Epoch epoch = status(job).progress.epoch;
  pass(Seconds{200});
  EXPECT_EQ(status(job).state, JobState::kPaused);
  EXPECT_EQ(status(job).progress.epoch, epoch);
}

TEST_F(Standstill, AGangThatShowsNoProgressSaysSo) {
  start(5);
  const JobId job = run(long_job(2, 2), {.steps_per_node_second = 0});
  pass(Seconds{45});
  EXPECT_THAT(status(job).reason, HasSubstr("has shown no progress"));
}

TEST_F(Standstill, TwoCutOffNodesThatReachEachOtherHoldNoJob) {
  for (const Rank size : {1, 2}) {
    for (MachineNumber offset = 1; offset < 7; ++offset) {
      start(7, offset);
      JobShape shape = long_job(size, size);
      shape.sum_bytes = MiB;
      const JobId job = run(shape);
      const GangStatus before = status(job).gangs.at(0);
      const MachineNumber first = member(job, 0), second = (first + offset) % 7;
      for (MachineNumber other = 0; other < 7; ++other) {
        for (const MachineNumber one : {first, second}) {
          if (other == first || other == second) continue;
          cluster_->world().cut(one, other, kForEver);
          cluster_->world().cut(other, one, kForEver);
        }
      }
      EXPECT_TRUE(goes_on(job, before)) << size << " with " << second;
    }
  }
}

TEST_F(Standstill, ANodeThatHasFailedAJobIsNoRoomForIt) {
  for (const Fault fault : {Fault::kCutFromNodes, Fault::kDropLarge, Fault::kTrickle}) {
    for (Rank victim = 0; victim < 5; ++victim) {
      start(8, victim);
      const JobId job = run(long_job(5, 5));
      const JobId other =
          run({.slices = 64, .slice_steps = 100'000, .work = Seconds{64e4}}, {kPace}, "bob");
      const GangStatus before = status(job).gangs.at(0);
      strike(*cluster_, fault, member(job, victim), 0, kForEver);
      EXPECT_TRUE(goes_on(job, before)) << int(fault) << " at rank " << victim;
      EXPECT_GE(status(other).gangs.size(), 2u);
    }
  }
}

TEST_F(Standstill, InAFullClusterAJobLeavesAHalfDeadNodeInTime) {
  for (const Fault fault :
       {Fault::kCutFromNodes, Fault::kDropLarge, Fault::kTrickle, Fault::kTrickleOnALink}) {
    for (Rank victim = 0; victim < 5; ++victim) {
      start(8, victim);
      const JobId job = run(long_job(5, 5));
      run(long_job(3, 3), {kPace}, "bob");
      const GangStatus before = status(job).gangs.at(0);
      strike(*cluster_, fault, member(job, victim), member(job, victim + 1), kForEver);
      EXPECT_TRUE(goes_on(job, before)) << int(fault) << " at rank " << victim;
    }
  }
}

TEST_F(Standstill, ASuspectIsTriedAgainIfThereIsNoOtherNode) {
  start(8);
  const JobId first = run(long_job(3, 3), {kPace}, "bob"), second = run(long_job(5, 5));
  const GangStatus before = status(second).gangs.at(0);
  strike(*cluster_, Fault::kCutFromNodes, member(second, 3), 0, Seconds{15});
  EXPECT_TRUE(goes_on(second, before));
  EXPECT_EQ(status(first).state, JobState::kRunning);
}

TEST_F(Standstill, AGangThatCannotDoWithoutAFullDiskStillSavesItsWork) {
  for (Rank victim = 0; victim < 5; ++victim) {
    start(5);
    const JobId job = run(long_job(5, 5));
    strike(*cluster_, Fault::kFillDisk, member(job, victim), 0, kForEver);
    pass(Seconds{400});
    const GangStatus gang = status(job).gangs.at(0);
    EXPECT_LT(gang.current_step - gang.checkpoint_step, 200u) << victim;
    EXPECT_LE(status(job).progress.recoveries, 1u);
  }
}

TEST_F(Standstill, AJobGoesStraightToTheFewDisksThatHoldItsResult) {
  start(200, 0, std::vector<Bytes>(198, 100 * MiB));
  const JobId job = run({.slice_steps = 10, .sum_bytes = 120 * MiB, .result_bytes = 120 * MiB});
  EXPECT_EQ(status(job).state, JobState::kDone);
  EXPECT_EQ(status(job).progress.breaks.count, 0u);
}

// Their sizes do not tell, as when they hold many results.
TEST_F(Standstill, AJobTriesEveryDiskBeforeItTriesOneAgain) {
  start(30, 0, std::vector<Bytes>(29, 350 * MiB));
  const JobId job = run({.slice_steps = 10, .result_bytes = 120 * MiB});
  cluster_->run_until([&] { return cluster_->all_ended(); }, Seconds{700});
  EXPECT_EQ(status(job).state, JobState::kDone);
}

TEST_F(Standstill, AJobWhoseOnlyLargeDiskIsAwaySaysSo) {
  start(5, 0, std::vector<Bytes>(4, 100 * MiB));
  strike(*cluster_, Fault::kKill, 4, 0, Seconds{100});
  pass(Seconds{15});
  const JobId job = run({.slice_steps = 10, .result_bytes = 120 * MiB});
  pass(Seconds{50});
  EXPECT_THAT(status(job).reason, HasSubstr("it needs a node with a disk of 240 MiB"));
  pass(Seconds{35});
  EXPECT_EQ(status(job).state, JobState::kDone);
}

TEST_F(Standstill, AStruckJobDoesNotWaitForTheEndOfAnothersLongOperation) {
  start(6);
  const JobId job = run(long_job(1, 1));
  const JobId other = run(long_job(2, 5), {.steps_per_node_second = kPace, .saves = false}, "bob");
  const GangStatus before = status(job).gangs.at(0);
  strike(*cluster_, Fault::kKill, member(job, 0), 0, kForEver);
  EXPECT_TRUE(goes_on(job, before));
  EXPECT_EQ(status(other).gangs.at(0).members.size(), 4u);
}

TEST_F(Standstill, AJobThatCanSaveNothingMakesWayAndStillEnds) {
  start(5);
  const JobShape shape{
      .slice_steps = 50'000, .min_nodes = 5, .gang_size = 5, .work = Seconds{5000}};
  const JobId unsaved = run(shape, {.steps_per_node_second = kPace, .saves = false});
  const auto submit_a_short_one = [&] {
    return cluster_->submit("bob", {.slice_steps = 1, .work = Seconds{0.1}}, {kPace});
  };
  JobId other = submit_a_short_one();
  const auto is_done = [&] {
    EXPECT_TRUE(status(unsaved).state != JobState::kPaused || status(unsaved).gangs.empty());
    return status(other).state == JobState::kDone;
  };
  EXPECT_TRUE(cluster_->run_until(is_done, Seconds{50}));
  while (status(unsaved).state != JobState::kDone && cluster_->world().now() < Seconds{4000}) {
    other = submit_a_short_one();
    cluster_->run_until(is_done, kForEver);
  }
  EXPECT_EQ(status(unsaved).state, JobState::kDone);
}

TEST_F(Standstill, AJobOnTrialGetsItsNodesBackAfterAnotherPassingFault) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    start(5, seed);
    const JobId wide = run(long_job(5, 5), {.steps_per_node_second = kPace, .saves = false});
    run(long_job(1, 1));
    const Rank rank = status(wide).coordinator == status(wide).gangs[0].members[3] ? 2 : 3;
    const MachineNumber victim = member(wide, rank);
    const auto gets_a_new_gang = [&] {
      const Epoch before = status(wide).gangs.at(0).epoch;
      const auto is_new = [&](const GangStatus& gang) {
        return gang.epoch != before && gang.current_step > 0;
      };
      return cluster_->run_until([&] { return std::ranges::any_of(status(wide).gangs, is_new); },
                                 Seconds{60});
    };
    strike(*cluster_, Fault::kPause, victim, 0, Seconds{6.5});
    ASSERT_TRUE(gets_a_new_gang());
    cluster_->submit("ann", {.slice_steps = 5, .work = Seconds{0.5}}, {kPace});
    ASSERT_TRUE(gets_a_new_gang());
    strike(*cluster_, Fault::kPause, victim, 0, Seconds{6.5});
    EXPECT_TRUE(gets_a_new_gang()) << seed;
  }
}

TEST_F(Standstill, AWideJobGetsItsNodesBackAfterALongFault) {
  int late = 0;
  for (const Fault fault : {Fault::kDropLarge, Fault::kCutFromNodes, Fault::kDropLargeOnALink}) {
    start(5);
    const JobId wide = run(long_job(5, 5));
    run(long_job(1, 1));
    strike(*cluster_, fault, member(wide, 3), member(wide, 4), Seconds{300});
    pass(Seconds{300});
    const std::uint64_t before = status(wide).progress.steps_done;
    late += !cluster_->run_until([&] { return status(wide).progress.steps_done > before; },
                                 Seconds{60});
  }
  EXPECT_EQ(late, 0);
}

TEST_F(Standstill, ShortJobsThatWaitTogetherStopALongOneOnce) {
  start(7);
  run(long_job(7, 7));
  std::vector<JobId> jobs;
  for (const char* owner : {"b", "c", "d", "e", "f", "g", "h", "i"}) {
    const JobShape shape{.slice_steps = 70, .min_nodes = 7, .gang_size = 7, .work = Seconds{7}};
    jobs.push_back(cluster_->submit(owner, shape, {kPace}));
  }
  pass(Seconds{25});
  for (const JobId& job : jobs) EXPECT_EQ(status(job).state, JobState::kDone);
}

TEST_F(Standstill, AJobThatHasDoneMostOfItsStepsButLittleOfItsWorkMakesWay) {
  start(5);
  JobShape uneven = long_job(5, 5);
  uneven.invariant_steps = 1000 * uneven.slice_steps;
  uneven.invariant_work = 1e-6;
  uneven.work = Seconds{5000};
  const JobId job = cluster_->submit("ann", uneven, {1e6});
  ASSERT_TRUE(cluster_->run_until(
      [&] { return status(job).progress.steps_done > 0.9 * uneven.invariant_steps; }, kForEver));
  pass(Seconds{2});
  const auto entry = decode<QueueEntry>(cluster_->ledger().get(job_keys::queue(job))->value);
  EXPECT_GT(entry.demand.remaining_work / uneven.work, 0.9);
}

TEST_F(Standstill, NoWorkIsThrownAwayMerelySoThatAnotherJobCanGrow) {
  start(8);
  const JobId job = run(long_job(2, 7), {.steps_per_node_second = kPace, .saves = false});
  const Epoch gang = status(job).gangs.at(0).epoch;
  run(long_job(1, 8), {kPace}, "bob");
  pass(Seconds{200});
  EXPECT_EQ(status(job).gangs.at(0).epoch, gang);
}

}  // namespace
}  // namespace harrow::simulation
