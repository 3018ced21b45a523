#include "schedule/simulation/schedules.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "ledger/jobs/status.h"
#include "schedule/simulation/lasting_faults.h"
#include "schedule/simulation/turns.h"

namespace harrow::simulation {
namespace {

using testing::HasSubstr;

class Simulation : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }
};

std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* text = std::getenv(name);
  return text ? std::stoull(text) : usual;
}

// To replay one seed with its log: HARROW_FIRST_SEED=123 HARROW_SCHEDULES=1.
void for_each_seed(std::uint64_t usual_count, const std::function<void(std::uint64_t)>& run) {
  const std::uint64_t first = setting("HARROW_FIRST_SEED", 0);
  const std::uint64_t count = setting("HARROW_SCHEDULES", usual_count);
  if (count == 1) spdlog::set_level(spdlog::level::debug);
  std::atomic<std::uint64_t> next = first;
  std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency(), 1u, 8u));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::uint64_t seed; (seed = next++) < first + count;) {
        EXPECT_NO_THROW(run(seed)) << "seed " << seed;
      }
    });
  }
}

TEST_F(Simulation, TenThousandFaultSchedulesKeepEveryPromiseAndFinishEveryJob) {
  for_each_seed(10'000, [](std::uint64_t seed) { run_schedule(seed); });
}

TEST_F(Simulation, FurtherRunsCommitEachRangeOnceAndNeverTakeProgressBack) {
  for_each_seed(1000, run_schedule_with_further_runs);
}

TEST_F(Simulation, AJobInDoubtGetsOneOtherPlanAndKeepsEveryPromise) {
  for_each_seed(1000, run_schedule_with_changes_of_plan);
}

TEST_F(Simulation, SchedulesWithAThreadThatHangsForGoodFinishEveryJob) {
  for_each_seed(2'000, run_schedule_with_hangs);
}

TEST_F(Simulation, SchedulesOnUnevenNodesKeepEveryCapAndFinishEveryJob) {
  for_each_seed(2'000, run_schedule_on_uneven_nodes);
}

TEST_F(Simulation, SchedulesWithDrainsFinishEveryJob) {
  for_each_seed(1'000, run_schedule_with_drains);
}

TEST_F(Simulation, SchedulesWithALinkThatStaysBadFinishEveryJob) {
  for_each_seed(2'000, run_schedule_with_bad_links);
  // In these, passing faults come first, and make a job blame nodes that are then well again.
  for (const std::uint64_t seed : {2641, 4471, 8536, 13177})
    EXPECT_NO_THROW(run_schedule_with_bad_links(seed)) << seed;
}

TEST_F(Simulation, SchedulesWithSmallDisksAndLongOperationsFinishEveryJob) {
  for_each_seed(1'000, run_schedule_with_awkward_jobs);
}

TEST_F(Simulation, InFullClustersWithLastingFaultsStruckJobsResumeAndNoneTakeTurns) {
  for_each_seed(250, run_full_cluster_with_lasting_faults);
}

TEST_F(Simulation, AJobThatTriesASuspectInVainLetsANarrowerOneHaveItsSoundNodes) {
  for (const std::uint64_t seed : {771, 966, 2468, 2796, 3153, 4014, 5385})
    EXPECT_NO_THROW(run_full_cluster_with_lasting_faults(seed)) << seed;
}

TEST_F(Simulation, FullClustersThatWereSlowToSettleComeToRest) {
  for (const std::uint64_t seed : {463, 550, 2259, 3133, 4434})
    EXPECT_NO_THROW(run_full_cluster_with_lasting_faults(seed)) << seed;
}

TEST_F(Simulation, InFullClustersWithTwoFaultsNoStruckJobIsLate) {
  for (const std::uint64_t seed : {1991, 2548, 3318, 4877, 5222})
    EXPECT_NO_THROW(run_full_cluster_with_lasting_faults(seed)) << seed;
}

TEST_F(Simulation, FullClustersSettleThoughBlameFallsOnSoundNodes) {
  for (const std::uint64_t seed : {329, 430, 581, 607, 743, 778, 945, 1040, 2414})
    EXPECT_NO_THROW(run_full_cluster_with_lasting_faults(seed)) << seed;
}

// Expected to fail: see journal/bugs/N1012-full-clusters-that-settle-late.md.
TEST_F(Simulation, ButSomeFullClustersSettleLate) {
  for (const std::uint64_t seed : {969, 1554, 2719, 3466}) {
    EXPECT_THAT([seed] { run_full_cluster_with_lasting_faults(seed); },
                testing::ThrowsMessage<Bug>(HasSubstr("takes turns")))
        << seed;
  }
}

TEST_F(Simulation, AJobThatFitsAndWhoseTurnItIsAdvancesWithinAMinute) {
  for_each_seed(200, run_busy_cluster_with_passing_faults);
}

TEST_F(Simulation, AJobTriesItsOwnSuspectFirstIfThatHasBeenAcquitted) {
  EXPECT_NO_THROW(run_busy_cluster_with_passing_faults(967));
}

TEST_F(Simulation, TimeLostToAFailureDoesNotMakeAJobSeemLong) {
  for (const std::uint64_t seed : {601, 1621, 2684})
    EXPECT_NO_THROW(run_busy_cluster_with_passing_faults(seed)) << seed;
}

TEST_F(Simulation, AGangThatStallsOnAKnownBadLinkIsNotFormedWithItAgain) {
  EXPECT_NO_THROW(run_busy_cluster_with_passing_faults(2745));
}

TEST_F(Simulation, ASeedReplaysExactly) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) EXPECT_EQ(run_schedule(seed), run_schedule(seed));
  EXPECT_NE(run_schedule(1), run_schedule(2));
}

// The first violation found when conditions on keys with any of these parts are dropped.
std::string violation_without(std::vector<std::string> parts) {
  const auto sabotage = [&](Transaction& transaction) {
    std::erase_if(transaction.conditions, [&](const Condition& condition) {
      return std::ranges::any_of(
          parts, [&](auto& part) { return condition.key.find(part) != std::string::npos; });
    });
  };
  for (std::uint64_t seed = 0; seed < 10'000; ++seed) {
    try {
      run_schedule(seed, sabotage);
    } catch (const Bug& violation) {
      return fmt::format("seed {}: {}", seed, violation.what());
    }
  }
  return "none";
}

TEST_F(Simulation, WithoutTheEpochCheckAStaleCoordinatorIsCaught) {
  EXPECT_THAT(violation_without({"/epoch"}), HasSubstr("took a write from epoch"));
}

TEST_F(Simulation, WithoutTheOrderOfWritesALateOneIsCaught) {
  EXPECT_THAT(violation_without({"/progress/"}), testing::Ne("none"));
}

TEST_F(Simulation, WithoutTheOrderOfLoansANodeIsLentTwice) {
  EXPECT_THAT(violation_without({"loans-version"}), testing::Ne("none"));
}

// From a fault that never heals until a new gang has completed a step.
Seconds time_to_resume(std::uint64_t seed, Fault fault, Rank victim, std::size_t nodes) {
  Cluster cluster({.seed = seed, .nodes = nodes, .checkpoint_interval = Seconds{5}});
  const JobShape shape{.slice_steps = 100'000, .min_nodes = 6, .gang_size = 8};
  const JobId job = cluster.submit("owner", shape, {.steps_per_node_second = 10});
  cluster.run_until([] { return false; }, Seconds{cluster.world().uniform(10, 20)});
  const GangStatus before = read_job_status(cluster.ledger(), job)->gangs.at(0);

  const Seconds struck_at = cluster.world().now();
  const auto member = [&](Rank rank) {
    return cluster.world().number_of(before.members.at(rank).value);
  };
  strike(cluster, fault, member(victim), member((victim + 3) % 8), Seconds{1000});
  const auto resumed = [&] {
    const auto gangs = read_job_status(cluster.ledger(), job)->gangs;
    if (gangs.empty() || !gangs[0].resumed_time) return false;
    EXPECT_GE(gangs[0].resumed_at, before.checkpoint_step);
    return true;
  };
  cluster.run_until(resumed, Seconds{200});
  return cluster.world().now() - struck_at;
}

TEST_F(Simulation, AJobResumesFromItsCheckpointWithinAMinuteOfAnyOneFault) {
  const std::map<std::string, Fault> faults{
      {"killed", Fault::kKill},      {"paused", Fault::kPause},
      {"isolated", Fault::kIsolate}, {"cut from nodes", Fault::kCutFromNodes},
      {"muted", Fault::kMute},       {"cut from the ledger", Fault::kCutFromLedger},
      {"one link", Fault::kCutLink}, {"damaging", Fault::kDamageWire},
      {"hung", Fault::kHangWork},
  };
  for (const auto& [name, fault] : faults) {
    std::vector<double> times;
    for (std::uint64_t seed = 0; seed < 32; ++seed) {
      const std::size_t nodes = seed < 16 ? 8 : 20;  // With no spare, and with many.
      times.push_back(time_to_resume(seed, fault, seed % 8, nodes).count());
      EXPECT_LT(times.back(), 45) << name << ", seed " << seed;  // The rest is for restoring.
    }
    std::ranges::sort(times);
    RecordProperty(name, fmt::format("median {:.1f} s, worst {:.1f} s", times[16], times.back()));
  }
}

}  // namespace
}  // namespace harrow::simulation
