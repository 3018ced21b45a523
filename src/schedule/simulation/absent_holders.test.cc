// A job whose checkpoints or sums are on nodes that are away, and may return.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr Seconds kForEver{1e5};

class HoldersAway : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  JobStatus status() { return *read_job_status(cluster_.ledger(), job_); }
  const Checker::Job& seen() { return cluster_.checker().jobs().at(job_); }
  void pass(Seconds time) {
    cluster_.run_until([] { return false; }, time);
  }

  void kill_coordinator() {
    const MachineNumber machine = cluster_.world().number_of(status().coordinator->value);
    strike(cluster_, Fault::kKill, machine, 0, Seconds{1});
  }

  // Returns the step of the checkpoint, which is 300 s of work.
  std::uint64_t run_and_lose_holders_for(Seconds time) {
    job_ = cluster_.submit("ann", {.slice_steps = 1'000'000, .min_nodes = 4, .gang_size = 4},
                           {.steps_per_node_second = 10});
    pass(Seconds{300});
    return lose_holders_for(time);
  }

  std::uint64_t lose_holders_for(Seconds time) {
    const std::uint64_t saved = status().gangs.at(0).checkpoint_step;
    kill_coordinator();
    cluster_.members().hide_checkpoints(time);
    return saved;
  }

  std::uint64_t step() { return status().gangs.empty() ? 0 : status().gangs[0].current_step; }

  // Each of its four sums is 100 s of work.
  void finish_sums_and_lose_one_for(Seconds time) {
    job_ = cluster_.submit("ann", {.slices = 4, .slice_steps = 100, .min_nodes = 4, .gang_size = 4},
                           {.steps_per_node_second = 0.25});
    ASSERT_TRUE(cluster_.run_until([&] { return seen().committed.size() == 4; }, kForEver));
    cluster_.hide_sum(job_, 1, time);
  }

  Cluster cluster_{{.nodes = 7, .checkpoint_interval = Seconds{2}}};
  JobId job_;
};

TEST_F(HoldersAway, AJobWaitsBrieflyForThemAndSaysWhy) {
  const std::uint64_t saved = run_and_lose_holders_for(Seconds{35});
  pass(Seconds{30});
  EXPECT_EQ(status().state, JobState::kPaused);
  EXPECT_NE(status().reason, "");
  ASSERT_TRUE(cluster_.run_until([&] { return step() > 0; }, Seconds{20}));
  EXPECT_GE(step(), saved);
}

TEST_F(HoldersAway, AJobGoesOnWithoutThemAndReturnsToTheirCheckpointWhoeverCoordinates) {
  const std::uint64_t saved = run_and_lose_holders_for(Seconds{150});
  pass(Seconds{60});
  EXPECT_THAT(step(), testing::AllOf(testing::Gt(0), testing::Lt(saved)));
  pass(Seconds{20});
  const std::uint64_t meanwhile = status().gangs.at(0).checkpoint_step;
  EXPECT_GT(meanwhile, 0u);
  kill_coordinator();
  pass(Seconds{25});
  EXPECT_THAT(step(), testing::AllOf(testing::Gt(meanwhile), testing::Lt(saved)))
      << "it does not wait twice";
  pass(Seconds{55});
  EXPECT_GT(step(), saved);
  EXPECT_EQ(seen().checkpoints.size(), 1u);
}

TEST_F(HoldersAway, TheirCheckpointIsKeptUntilALaterOneSupersedesIt) {
  const std::uint64_t saved = run_and_lose_holders_for(Seconds{500});
  pass(Seconds{200});
  EXPECT_EQ(seen().checkpoints.size(), 2u);
  pass(Seconds{250});
  EXPECT_GT(step(), saved);
  EXPECT_EQ(seen().checkpoints.size(), 1u);
  const Epoch gang = status().gangs.at(0).epoch;
  pass(Seconds{100});
  EXPECT_EQ(status().gangs.at(0).epoch, gang);
}

TEST_F(HoldersAway, TheirCheckpointMakesRoomOnTightDisksOnceTheJobHasPassedItAndNoSooner) {
  const std::uint64_t saved = run_and_lose_holders_for(kForEver);
  const std::string kept = seen().checkpoints.begin()->first;
  cluster_.members().limit_checkpoints(2);
  ASSERT_TRUE(cluster_.run_until([&] { return step() > 0 && step() < saved; }, kForEver));
  ASSERT_TRUE(cluster_.run_until([&] { return step() > saved - 100; }, kForEver));
  EXPECT_TRUE(seen().checkpoints.contains(kept));
  pass(Seconds{100});
  EXPECT_GT(status().gangs.at(0).checkpoint_step, saved);
}

TEST_F(HoldersAway, OnTightDisksTooTheirCheckpointStaysUntilALaterOneIsSaved) {
  const std::uint64_t saved = run_and_lose_holders_for(kForEver);
  const auto [key, kept] = *seen().checkpoints.begin();
  cluster_.members().limit_checkpoints(2);
  const auto is_gone = [&] {
    return !seen().checkpoints.contains(key) || seen().checkpoints.at(key) != kept;
  };
  ASSERT_TRUE(cluster_.run_until(is_gone, kForEver));
  const schedule::Manifests left = schedule::read_manifests(cluster_.ledger(), job_);
  ASSERT_THAT(left, testing::SizeIs(1));
  EXPECT_GE(left.begin()->second.step, saved);
}

TEST_F(HoldersAway, ASumIsComputedAgainOnlyUntilTheyReturn) {
  finish_sums_and_lose_one_for(Seconds{70});
  pass(Seconds{60});
  EXPECT_GT(step(), 0u);
  EXPECT_TRUE(cluster_.run_until([&] { return cluster_.all_ended(); }, Seconds{20}));
  EXPECT_EQ(seen().sums_replaced, 0u);
}

TEST_F(HoldersAway, ASumIsReplacedIfTheyNeverReturn) {
  finish_sums_and_lose_one_for(kForEver);
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.all_ended(); }, Seconds{160}));
  EXPECT_EQ(seen().end->state, JobState::kDone);
  EXPECT_EQ(seen().sums_replaced, 1u);
}

TEST_F(HoldersAway, AJobWithoutItsInputsSaysWhatToDoBlamesNobodyAndGoesOnIfTheyReturn) {
  job_ = cluster_.submit("ann", {.slice_steps = 1'000'000, .min_nodes = 4, .gang_size = 4},
                         {.steps_per_node_second = 10});
  pass(Seconds{30});
  const std::uint64_t saved = status().gangs.at(0).checkpoint_step;
  cluster_.members().hide_inputs(job_, Seconds{600});
  for (int coordinator = 0; coordinator < 2; ++coordinator) {
    kill_coordinator();
    pass(Seconds{30});
    const auto has_changed = [&] {
      const JobStatus now = status();
      return now.state != JobState::kPaused ||
             now.reason.find("submit it again") == std::string::npos || !seen().loan.nodes.empty();
    };
    EXPECT_FALSE(cluster_.run_until(has_changed, Seconds{265})) << status().reason;
    EXPECT_EQ(status().progress.breaks.count, coordinator + 1u);
    const auto entry = decode_entry<QueueEntry>(cluster_.ledger().get(job_keys::queue(job_)));
    EXPECT_THAT(entry->demand.suspects, testing::IsEmpty());
  }
  pass(Seconds{15});
  EXPECT_GT(step(), saved);
  EXPECT_EQ(status().reason, "");
}

TEST_F(HoldersAway, JobsEndWheneverTheyComeAndGoAndWhateverElseFails) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster({.seed = seed, .nodes = 7, .checkpoint_interval = Seconds{2}});
    World& world = cluster.world();
    const JobShape shape{
        .slices = 6, .invariant_steps = 200, .slice_steps = 400, .min_nodes = 2, .gang_size = 2};
    const JobId job = cluster.submit("ann", shape, {.steps_per_node_second = 10});
    const Checker::Job& seen = cluster.checker().jobs().at(job);
    for (int round = 0; round < 8 && !seen.end; ++round) {
      cluster.run_until([] { return false; }, Seconds{world.uniform(0, 30)});
      const Seconds away = world.chance(0.2) ? kForEver : Seconds{world.uniform(0, 90)};
      cluster.members().hide_checkpoints(away);
      for (const std::uint64_t task : seen.committed) {
        if (world.chance(0.3)) cluster.hide_sum(job, task, away);
      }
      strike(cluster, static_cast<Fault>(world.below(kFaults)), world.below(7), world.below(7),
             Seconds{world.uniform(0.1, 25)});
    }
    ASSERT_TRUE(cluster.run_until([&] { return cluster.all_ended(); }, Seconds{400}));
    EXPECT_EQ(seen.end->state, JobState::kDone);
  }
}

}  // namespace
}  // namespace harrow::simulation
