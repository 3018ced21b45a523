// How owners and jobs of different sizes share a cluster that is full.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "plan/tunables.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

using testing::HasSubstr;

class Sharing : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    start({.nodes = 16});
  }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  void start(ClusterSettings settings) { cluster_.emplace(std::move(settings)); }

  // It runs on exactly `nodes`, for `seconds`.
  JobId submit(const std::string& owner, Rank nodes, double seconds, std::int32_t priority = 0) {
    const JobShape shape{.slice_steps = 10'000,
                         .min_nodes = nodes,
                         .gang_size = nodes,
                         .work = Seconds{nodes * seconds}};
    return cluster_->submit(owner, shape, {shape.steps() / shape.work.count()}, priority);
  }

  std::vector<JobId> flood(const std::string& owner, std::size_t jobs, Rank nodes, double seconds) {
    std::vector<JobId> ids;
    while (ids.size() < jobs) ids.push_back(submit(owner, nodes, seconds));
    return ids;
  }

  void run_for(double seconds) {
    cluster_->run_until([] { return false; }, Seconds{seconds});
  }

  JobStatus status(const JobId& job) { return *read_job_status(cluster_->ledger(), job); }

  std::size_t count(const std::vector<JobId>& jobs, JobState state) {
    return std::ranges::count(jobs, state, [&](const JobId& job) { return status(job).state; });
  }

  void kill_a_member(const JobId& job) {
    cluster_->kill(cluster_->world().number_of(status(job).gangs.at(0).members.back().value));
  }

  // Until so many of `jobs` have been seen to complete a step after their failure.
  bool await_resumes(const std::vector<JobId>& jobs, std::set<JobId>& seen, std::size_t count,
                     Seconds limit) {
    const auto enough = [&] {
      for (const JobId& job : jobs) {
        for (const GangStatus& gang : status(job).gangs) {
          if (gang.resumed_time) seen.insert(job);
        }
      }
      return seen.size() >= count;
    };
    return cluster_->run_until(enough, limit);
  }

  bool all_get_done_within(double seconds) {
    cluster_->run_until([&] { return cluster_->all_ended(); }, Seconds{seconds});
    return std::ranges::all_of(cluster_->checker().jobs(), [](const auto& job) {
      return job.second.end && job.second.end->state == JobState::kDone;
    });
  }

  std::optional<Cluster> cluster_;
};

TEST_F(Sharing, AShortJobDoesNotWaitForOneThatNeedsEveryNode) {
  const JobId large = submit("ann", 16, 600);
  run_for(30);
  const std::uint64_t step = status(large).gangs.at(0).current_step;
  const JobId small = submit("ann", 2, 5);
  run_for(4);
  EXPECT_EQ(status(large).state, JobState::kPaused);
  EXPECT_THAT(status(large).reason, HasSubstr("made way for another job"));
  run_for(6);
  EXPECT_EQ(status(small).state, JobState::kDone);
  EXPECT_GE(status(large).gangs.at(0).current_step, step);
  EXPECT_EQ(status(large).progress.recoveries, 0u);
}

TEST_F(Sharing, AShortJobDoesNotWaitForTenOfAnothersLongSteps) {
  constexpr Seconds kStep{9};
  const JobShape shape{.slice_steps = 100,
                       .min_nodes = 16,
                       .gang_size = 16,
                       .work = 100 * 16 * kStep,
                       .resume_time = kFailureNoticeTime + kStep};
  const JobId large = cluster_->submit("ann", shape, {shape.steps() / shape.work.count()});
  run_for(2);
  const JobId small = submit("bob", 1, 0.3);
  run_for(4 * kStep.count());
  EXPECT_EQ(status(small).state, JobState::kDone);
  EXPECT_GE(status(large).progress.steps_done, 2u);
}

TEST_F(Sharing, AJobThatLacksLiveNodesDoesNotUseUpItsOwnersTurn) {
  const JobId paused = submit("ann", 16, 1e4);
  run_for(10);
  kill_a_member(paused);
  flood("bob", 7, 2, 1e4);
  run_for(20);
  const JobId wide = submit("ann", 8, 1e4);
  run_for(150);
  EXPECT_EQ(status(paused).state, JobState::kPaused);
  EXPECT_EQ(status(wide).state, JobState::kRunning);
}

TEST_F(Sharing, AJobThatHasLostItsWorkIsNotTakenToBeNearlyDone) {
  const JobId large = submit("ann", 15, 300);
  run_for(297);
  cluster_->members().lose_checkpoints();
  kill_a_member(large);
  run_for(45);
  const JobId small = submit("bob", 1, 1);
  run_for(20);
  EXPECT_EQ(status(small).state, JobState::kDone);
  EXPECT_NE(status(large).state, JobState::kDone);
}

TEST_F(Sharing, AStruckJobGetsItsNodesBackFromOneThatOverrunsItsPrediction) {
  const JobId wide = submit("ann", 16, 100);
  run_for(20);
  cluster_->kill(9);
  run_for(12);
  const JobShape said_to_be_short{
      .slice_steps = 10'000, .min_nodes = 2, .gang_size = 2, .work = Seconds{2}};
  const JobId slow = cluster_->submit("bob", said_to_be_short, {.steps_per_node_second = 10});
  run_for(3);
  ASSERT_EQ(status(slow).state, JobState::kRunning);
  cluster_->restart(9);
  run_for(40);
  EXPECT_EQ(status(wide).state, JobState::kRunning) << status(wide).reason;
  EXPECT_TRUE(all_get_done_within(1000));
}

TEST_F(Sharing, AStreamOfShortJobsDoesNotStopALargeOne) {
  const JobId large = submit("ann", 16, 100);
  for (int second = 0; second < 200 && status(large).state != JobState::kDone; ++second) {
    run_for(1);
    submit("bob", 1, 0.5);
  }
  EXPECT_EQ(status(large).state, JobState::kDone);
}

TEST_F(Sharing, AnOwnerGetsHalfTheClusterThoughAnotherHasFloodedIt) {
  const std::vector<JobId> anns = flood("ann", 8, 4, 400);
  run_for(20);
  const std::vector<JobId> bobs = flood("bob", 4, 4, 400);
  run_for(20);
  EXPECT_EQ(count(bobs, JobState::kRunning), 2u);
  EXPECT_EQ(count(anns, JobState::kRunning), 2u);

  // And there it rests.
  run_for(200);
  EXPECT_EQ(count(bobs, JobState::kQueued), 2u);
  EXPECT_EQ(count(bobs, JobState::kRunning), 2u);
  EXPECT_EQ(count(anns, JobState::kPaused), 2u);
}

TEST_F(Sharing, SharesAreEqualAgainAfterKillsAndThereItRests) {
  const JobShape elastic{
      .slice_steps = 100'000, .min_nodes = 2, .gang_size = 16, .work = Seconds{50'000}};
  const JobId anns = cluster_->submit("ann", elastic, {.steps_per_node_second = 2});
  const JobId bobs = cluster_->submit("bob", elastic, {.steps_per_node_second = 2});
  const auto gang = [&](const JobId& job) { return status(job).gangs.at(0); };
  for (int kills = 0; kills < 4; ++kills) {
    run_for(60);
    kill_a_member(bobs);
  }
  run_for(60);
  EXPECT_EQ(gang(anns).members.size(), 6u);
  EXPECT_EQ(gang(bobs).members.size(), 6u);

  const std::pair epochs(gang(anns).epoch, gang(bobs).epoch);
  run_for(2000);
  EXPECT_EQ(std::pair(gang(anns).epoch, gang(bobs).epoch), epochs);
}

TEST_F(Sharing, APriorityStopsTheOwnersOwnJobButNotAnothers) {
  const JobId anns = submit("ann", 8, 600), bobs = submit("bob", 8, 900);
  run_for(20);
  const JobId urgent = submit("ann", 8, 300, 1);
  run_for(5);
  EXPECT_EQ(status(urgent).state, JobState::kRunning);
  EXPECT_EQ(status(anns).state, JobState::kPaused);
  EXPECT_EQ(status(bobs).state, JobState::kRunning);
}

TEST_F(Sharing, NoJobIsStoppedForOneWhoseTurnComesSoon) {
  const std::vector<JobId> anns = flood("ann", 8, 4, 60);
  run_for(20);
  const JobId bobs = submit("bob", 8, 60);
  run_for(5);
  EXPECT_EQ(count(anns, JobState::kRunning), 4u);
  const WallTime expected = status(bobs).expected_start.value();
  run_for(45);
  EXPECT_NEAR(status(bobs).progress.started_at.value().count(), expected.count(), 5);
}

TEST_F(Sharing, AJobThatNeedsHalfTheClusterRunsAmidAStreamOfNarrowOnes) {
  flood("ann", 8, 2, 20);
  run_for(1);
  const JobId wide = submit("bob", 8, 20);
  for (int owner = 0; owner < 90; ++owner) {
    submit(std::to_string(owner), 2, 20);
    run_for(2);
  }
  EXPECT_EQ(status(wide).state, JobState::kDone);
}

TEST_F(Sharing, AFailureDoesNotHandAJobsNodesToOneThatMadeWayForIt) {
  start({.nodes = 9});
  const JobId patient = submit("ann", 6, 20'000);
  run_for(150);
  const JobId struck = submit("bob", 8, 200);
  run_for(20);
  ASSERT_EQ(status(patient).state, JobState::kPaused);
  kill_a_member(struck);
  run_for(15);
  EXPECT_EQ(status(struck).state, JobState::kRunning);
  EXPECT_EQ(status(struck).progress.recoveries, 1u);
  EXPECT_EQ(status(patient).state, JobState::kPaused);
}

TEST_F(Sharing, OfTwoStruckJobsThatDoNotFitTogetherOneGoesOnAndTheyTakeNoTurns) {
  start({.nodes = 9});
  const JobId first = submit("ann", 6, 2'000), second = submit("bob", 3, 4'000);
  run_for(20);
  kill_a_member(first);
  kill_a_member(second);

  run_for(8);
  EXPECT_EQ(count({first, second}, JobState::kRunning), 1u);

  // The other is owed its resume too, and seven nodes do not hold both.
  run_for(45);
  EXPECT_EQ(status(second).state, JobState::kRunning);
  const Epoch gang = status(second).gangs.at(0).epoch;
  run_for(1000);
  EXPECT_EQ(status(second).gangs.at(0).epoch, gang);
  for (const JobId& job : {first, second}) EXPECT_EQ(status(job).progress.recoveries, 1u);
  EXPECT_THAT(status(first).reason, HasSubstr("made way for another job"));
  EXPECT_TRUE(all_get_done_within(7000));
}

TEST_F(Sharing, AJobThatIsStruckWhileAnotherWaitsForItsNodesResumesAsThatOneDoes) {
  for (const double gap : {2.0, 5.0, 8.0}) {
    SCOPED_TRACE(gap);
    start({.nodes = 9});
    // The second should end before the first is due to resume, so that one waits for it.
    const JobId first = submit("ann", 6, 2'000), second = submit("bob", 3, 32);
    run_for(20);
    kill_a_member(first);
    run_for(gap);
    ASSERT_EQ(status(first).state, JobState::kPaused);
    kill_a_member(second);
    std::set<JobId> resumed;
    EXPECT_TRUE(await_resumes({first, second}, resumed, 1, Seconds{5}));
    // The other is owed its resume too, and seven nodes do not hold both.
    EXPECT_TRUE(await_resumes({first, second}, resumed, 2, Seconds{40}));
    const JobId& waiting = status(first).state == JobState::kPaused ? first : second;
    EXPECT_THAT(status(waiting).reason, HasSubstr("made way for another job"));
    EXPECT_TRUE(all_get_done_within(7000));
    for (const JobId& job : {first, second}) EXPECT_EQ(status(job).progress.recoveries, 1u);
  }
}

TEST_F(Sharing, OfTwoStruckJobsThatDoNotFitTogetherEachResumesThoughOneIsSlowToRestore) {
  start({.nodes = 10, .checkpoint_interval = Seconds{2}});
  const JobId quick = submit("bob", 3, 4'000);  // It comes first in the order.
  run_for(1);
  const JobShape shape{
      .slice_steps = 100'000, .min_nodes = 6, .gang_size = 6, .work = Seconds{1e4}};
  const JobId slow =
      cluster_->submit("ann", shape, {.steps_per_node_second = 10, .restore_time = Seconds{30}});
  run_for(20);
  kill_a_member(slow);
  run_for(3);
  kill_a_member(quick);
  std::set<JobId> resumed;
  EXPECT_TRUE(await_resumes({slow, quick}, resumed, 2, Seconds{60}));
}

// Twelve clients keep seven nodes full, with jobs that take several times as long as predicted.
// A wait is excused while the nodes are filled by jobs that are older, or began before it stopped.
TEST_F(Sharing, NewerJobsDoNotPassAPreemptedOneForAMinute) {
  for (const std::uint64_t seed : {7, 8, 19}) {
    start({.seed = seed, .nodes = 7});
    World& world = cluster_->world();
    struct Client {
      JobId job;
      Rank nodes = 0;
      Seconds accepted{}, began = Seconds::max(), ran{}, excused{};
      bool runs = false;
    };
    std::vector<Client> clients(12);
    Seconds longest{};
    for (; world.now() < Seconds{600}; run_for(1)) {
      for (Client& one : clients) {
        if (one.nodes == 0 || status(one.job).state == JobState::kDone) {
          const Rank nodes = world.chance(0.7) ? 1 : 2 + world.below(3);
          const JobShape shape{.slice_steps = 1000,
                               .min_nodes = nodes,
                               .gang_size = nodes,
                               .work = Seconds{std::exp(world.uniform(-2, 3.5))}};
          const double pace = shape.steps() / shape.work.count() / world.uniform(2, 15);
          one = {cluster_->submit("ann", shape, {pace}), nodes, world.now()};
        }
        one.runs = status(one.job).state == JobState::kRunning;
        if (one.runs) one.began = std::min(one.began, one.ran = world.now());
      }
      for (Client& one : clients) {
        Rank needed = one.nodes;
        for (const Client& other : clients) {
          if (other.runs && (other.accepted <= one.accepted || other.began <= one.ran))
            needed += other.nodes;
        }
        if (one.runs || one.began > world.now() || needed > 7) one.excused = world.now();
        longest = std::max(longest, world.now() - one.excused);
      }
    }
    EXPECT_LT(longest.count(), 45) << seed;
  }
}

TEST_F(Sharing, FaultsWhileJobsYieldBreakNoPromise) {
  std::size_t yields = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    start({.seed = seed, .nodes = 6, .checkpoint_interval = Seconds{20}});
    World& world = cluster_->world();
    const std::vector<JobId> anns = flood("ann", 2, 3, 150);
    run_for(15);
    submit("bob", 1 + world.below(3), seed % 2 ? 3 : 40);
    for (int faults = 0; faults < 2; ++faults) {
      run_for(world.uniform(0, 1.5));
      yields += count(anns, JobState::kPaused) > 0;
      strike(*cluster_, static_cast<Fault>(world.below(kFaults)), world.below(6), world.below(6),
             Seconds{world.uniform(0.1, 25)});
    }
    EXPECT_TRUE(all_get_done_within(600));
  }
  EXPECT_GT(yields, 40u);
}

}  // namespace
}  // namespace harrow::simulation
