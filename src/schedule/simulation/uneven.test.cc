// Nodes of different caps and speeds, as a client sees them.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/status.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

constexpr Seconds kForEver{1e4};
constexpr Nature kNature{.steps_per_node_second = 10};
// 100 s on eight sound nodes.
const JobShape kOneGang{.slice_steps = 8'000, .min_nodes = 6, .gang_size = 8, .work = Seconds{800}};

class Uneven : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { spdlog::set_level(spdlog::level::info); }

  void start(ClusterSettings settings, const JobShape& shape, const Nature& nature = kNature) {
    cluster_.emplace(std::move(settings));
    job_ = cluster_->submit("ann", shape, nature);
    epochs_.clear();
    duplicated_ = false;
    watch(Seconds{3});
  }

  JobStatus status() { return *read_job_status(cluster_->ledger(), job_); }

  MachineNumber member(Rank rank) {
    return cluster_->world().number_of(status().gangs.at(0).members.at(rank).value);
  }

  void slow_down(MachineNumber machine, double slowness) {
    cluster_->world().machines[machine].slowness = slowness;
  }

  // Stops early if the job ends. Returns the time since the cluster started.
  double watch(Seconds time) {
    const auto look = [&] {
      for (const GangStatus& gang : status().gangs) {
        epochs_.insert(gang.epoch);
        duplicated_ |= gang.duplicate;
      }
      return cluster_->all_ended();
    };
    cluster_->run_until(look, time);
    return cluster_->world().now().count();
  }

  // A job whose restore should take 22 s loses a member. Returns its new gang.
  GangStatus restoring_gang(Rank size, Seconds restore_time) {
    const JobShape shape{.slice_steps = 1'000'000,
                         .min_nodes = size,
                         .gang_size = size,
                         .work = Seconds{1e5},
                         .resume_time = Seconds{37}};
    start({.nodes = 9, .checkpoint_interval = Seconds{2}}, shape,
          {.steps_per_node_second = 10, .restore_time = restore_time});
    return lose_a_member();
  }

  // Likewise, but with a checkpoint that is too large for a race, and one spare once it has struck.
  GangStatus large_restoring_gang(Rank size, Nature nature, Bytes sum_bytes = 0) {
    JobShape shape{.slice_steps = 1'000'000, .min_nodes = size, .gang_size = size};
    shape.work = Seconds{1e5};
    shape.sum_bytes = sum_bytes;
    nature.steps_per_node_second = 10;
    nature.capture_bytes = 1024 * MiB;
    start({.nodes = size + 2u, .checkpoint_interval = Seconds{2}}, shape, nature);
    return lose_a_member();
  }

  GangStatus lose_a_member() {
    watch(Seconds{10});
    const Epoch old = status().gangs.at(0).epoch;
    strike(*cluster_, Fault::kKill, member(0), 0, kForEver);
    struck_at_ = cluster_->world().now();
    while (status().gangs.empty() || status().gangs[0].epoch == old) watch(Seconds{0.5});
    return status().gangs[0];
  }

  bool resumes_in_time(const GangStatus& late) {
    const auto has_saved = [&](const GangStatus& gang) {
      return gang.range == late.range && gang.checkpoint_step > late.checkpoint_step;
    };
    return cluster_->run_until([&] { return std::ranges::any_of(status().gangs, has_saved); },
                               struck_at_ + Seconds{60} - cluster_->world().now());
  }

  MachineNumber await_racer() {
    const auto races = [&] { return std::ranges::any_of(status().gangs, &GangStatus::duplicate); };
    EXPECT_TRUE(cluster_->run_until(races, Seconds{30}));
    return cluster_->world().number_of(status().gangs.back().members.at(0).value);
  }

  std::optional<Cluster> cluster_;
  JobId job_;
  std::set<Epoch> epochs_;  // Of all gangs seen.
  bool duplicated_ = false;
  Seconds struck_at_{};
};

// Two nodes of 256 MiB and four of 64 MiB just hold it.
JobShape shape_for_mixed_caps() {
  JobShape shape = kOneGang;
  shape.rooms = {.whole = 1200, .blocks = 120, .by_allowance = {{MiB, 100}, {200 * MiB, 400}}};
  return shape;
}

TEST_F(Uneven, ASlowMemberGetsFewerBlocksIfThereIsNoSpare) {
  start({.nodes = 8}, kOneGang);
  slow_down(member(2), 3);
  watch(Seconds{20});
  EXPECT_NEAR(status().gangs.at(0).shares.at(7), 1.0 / 22, 0.01);
  // 300 s at its pace, and 109 s with the best weights throughout.
  EXPECT_LT(watch(kForEver), 125);
  EXPECT_EQ(epochs_.size(), 2u);
  EXPECT_EQ(status().progress.recoveries, 0u);
}

TEST_F(Uneven, AJobNamesASlowMemberOnlyWhileThatHoldsItBack) {
  for (const std::uint64_t blocks : {8, 128}) {  // With one block for each, none can be moved.
    JobShape shape = kOneGang;
    shape.min_nodes = 8;
    shape.rooms = {
        .whole = blocks, .blocks = blocks, .by_allowance = {{MiB, blocks == 8 ? 1u : 64u}}};
    start({.nodes = 8}, shape);
    const std::string name = status().gangs.at(0).members.at(2).value;
    const MachineNumber slow = member(2);
    slow_down(slow, 3);
    watch(Seconds{45});
    if (blocks == 8) {
      EXPECT_THAT(status().reason, testing::HasSubstr("slowed by node " + name));
      slow_down(slow, 1);
      watch(Seconds{10});
    }
    EXPECT_EQ(status().reason, "");
  }
}

TEST_F(Uneven, ASlowMemberIsSwappedForASpareInOneMove) {
  start({.nodes = 10}, kOneGang);
  const MachineNumber slow = member(0);
  slow_down(slow, 3);
  watch(Seconds{20});
  for (Rank rank = 0; rank < 8; ++rank) EXPECT_NE(member(rank), slow);
  EXPECT_LT(watch(kForEver), 115);
  EXPECT_EQ(epochs_.size(), 2u);
}

TEST_F(Uneven, AMemberThatRecoversGetsItsShareBack) {
  start({.nodes = 3}, {.slice_steps = 8'000, .min_nodes = 2, .gang_size = 3});
  const MachineNumber slow = member(1);
  slow_down(slow, 4);
  watch(Seconds{20});
  EXPECT_FALSE(status().gangs.at(0).shares.empty());
  slow_down(slow, 1);
  watch(Seconds{20});
  EXPECT_TRUE(status().gangs.at(0).shares.empty());
}

TEST_F(Uneven, AJobThatIsNearlyOverIsLeftAlone) {
  start({.nodes = 10}, kOneGang);
  watch(Seconds{95});
  slow_down(member(3), 3);
  watch(kForEver);
  EXPECT_EQ(epochs_.size(), 1u);
}

TEST_F(Uneven, MembersThatAreSlowByTurnsMoveNothing) {
  start({.nodes = 10}, kOneGang);
  for (int turn = 0; !cluster_->all_ended(); ++turn) {
    for (MachineNumber one = 0; one < 10; ++one) slow_down(one, one == turn % 10u ? 6 : 2);
    watch(Seconds{1});
  }
  EXPECT_EQ(epochs_.size(), 1u);
}

TEST_F(Uneven, TheLastRangeIsRunTwiceRatherThanWaitedFor) {
  const JobShape shape{
      .slices = 400, .slices_per_range = 10, .slice_steps = 10, .work = Seconds{400}};
  start({.nodes = 8}, shape);
  slow_down(member(0), 50);
  EXPECT_LT(watch(kForEver), 75);  // Its range alone would take it 350 s.
  EXPECT_TRUE(duplicated_);
  EXPECT_EQ(status().state, JobState::kDone);
  EXPECT_EQ(status().progress.recoveries, 0u);

  start({.nodes = 7}, shape);
  watch(kForEver);
  EXPECT_FALSE(duplicated_);
}

TEST_F(Uneven, AGangThatASlowMemberKeepsFromResumingIsOutrun) {
  for (const Rank size : {1, 3}) {
    const GangStatus late = restoring_gang(size, Seconds{22});
    slow_down(member(0), 10);
    watch(Seconds{49});
    ASSERT_THAT(status().gangs, testing::SizeIs(1));
    EXPECT_GT(status().gangs[0].checkpoint_step, late.checkpoint_step) << size;
    EXPECT_EQ(status().gangs[0].resumed_at, late.checkpoint_step);
    const Epoch winner = status().gangs[0].epoch;
    watch(Seconds{100});
    EXPECT_EQ(status().gangs.at(0).epoch, winner);
    EXPECT_EQ(status().progress.recoveries, 1u);
  }
}

TEST_F(Uneven, AGangThatIsLateToResumeLosesNoTimeIfOthersAreNoFaster) {
  const GangStatus late = restoring_gang(1, Seconds{50});
  watch(Seconds{53});
  ASSERT_THAT(status().gangs, testing::SizeIs(1));
  EXPECT_EQ(status().gangs[0].epoch, late.epoch);
  EXPECT_GT(status().gangs[0].current_step, late.checkpoint_step);

  restoring_gang(1, Seconds{20});
  watch(Seconds{60});
  EXPECT_FALSE(duplicated_);
}

TEST_F(Uneven, ARaceToResumeIsRunAgainIfTheRacerIsLost) {
  const GangStatus late = restoring_gang(1, Seconds{10});
  slow_down(member(0), 30);
  strike(*cluster_, Fault::kKill, await_racer(), 0, kForEver);
  EXPECT_TRUE(resumes_in_time(late));
}

TEST_F(Uneven, AGangThatHasFinishedAnotherRangeWinsNoRaceBeforeItHasResumed) {
  const JobShape shape{.slice_steps = 2'000, .runs = 2, .min_nodes = 2, .gang_size = 2};
  start({.nodes = 5, .checkpoint_interval = Seconds{2}}, shape,
        {.steps_per_node_second = 10, .restore_time = Seconds{40}});
  watch(Seconds{65});
  const GangStatus old = status().gangs.at(0);
  const bool first_coordinates = old.members[0] == status().coordinator;
  strike(*cluster_, Fault::kKill, member(first_coordinates ? 1 : 0), 0, kForEver);
  watch(Seconds{10});
  ASSERT_THAT(status().gangs, testing::SizeIs(2));
  const GangStatus late = status().gangs[1];
  watch(Seconds{40});
  ASSERT_THAT(status().gangs, testing::SizeIs(1));
  EXPECT_EQ(status().gangs[0].epoch, late.epoch);
  EXPECT_GT(status().gangs[0].current_step, late.checkpoint_step);
  EXPECT_TRUE(duplicated_);
}

TEST_F(Uneven, ASmallerGangMayRaceAndDoesNotGrowOntoTheSlowNode) {
  const JobShape shape{.slice_steps = 1'000'000, .min_nodes = 2, .gang_size = 3};
  start({.nodes = 6, .checkpoint_interval = Seconds{2}}, shape,
        {.steps_per_node_second = 10, .restore_time = Seconds{18}});
  const GangStatus late = lose_a_member();
  const MachineNumber slow = member(0);
  slow_down(slow, 25);
  EXPECT_TRUE(resumes_in_time(late));
  watch(Seconds{10});
  const GangStatus grown = status().gangs.at(0);
  for (Rank rank = 0; rank < grown.members.size(); ++rank) EXPECT_NE(member(rank), slow);
}

TEST_F(Uneven, AMemberThatKeepsALargeGangFromResumingIsLeft) {
  for (const Rank size : {2, 8}) {
    for (const Rank rank : {0, 1}) {
      for (const Nature& nature : {Nature{.restore_time = Seconds{10}},
                                   Nature{.restore_time = Seconds{20}, .restores_in_step = true}}) {
        const GangStatus late = large_restoring_gang(size, nature);
        slow_down(member(rank), 25);
        EXPECT_TRUE(resumes_in_time(late)) << size << " " << rank << " " << nature.restores_in_step;
        EXPECT_EQ(status().progress.recoveries, 1u);
      }
    }
  }
}

TEST_F(Uneven, NoMemberIsLeftForARestoreThatIsSlowOnAllOrThatCannotDoWithoutIt) {
  for (const bool in_step : {false, true}) {
    const Nature nature{.restore_time = Seconds{10}, .restores_in_step = in_step};
    GangStatus late = large_restoring_gang(4, nature);
    for (Rank rank = 0; rank < 4; ++rank) slow_down(member(rank), 10 + 2 * rank);
    watch(Seconds{155});
    EXPECT_EQ(status().gangs.at(0).epoch, late.epoch) << "an overloaded host";

    late = large_restoring_gang(4, nature);
    cluster_->world().network_slowness = 10;
    for (Rank rank = 0; rank < 4; ++rank) slow_down(member(rank), 10);
    watch(Seconds{95});
    EXPECT_EQ(status().gangs.at(0).epoch, late.epoch) << "a slow network";

    late = large_restoring_gang(4, nature, 10'240 * MiB);
    slow_down(member(0), 10);
    watch(Seconds{95});
    EXPECT_EQ(status().gangs.at(0).epoch, late.epoch) << "rank 0 has a large sum to read";

    late = large_restoring_gang(4, nature);
    for (MachineNumber one = 0; one < 6; ++one) {
      const NodeId& id = cluster_->world().machines[one].self.profile.id;
      if (std::ranges::count(late.members, id) == 0)
        strike(*cluster_, Fault::kKill, one, 0, kForEver);
    }
    slow_down(member(1), 10);
    watch(Seconds{95});
    EXPECT_EQ(status().gangs.at(0).epoch, late.epoch) << "there is no other node";
  }
}

TEST_F(Uneven, AMemberThatIsSlowToReadALargeCheckpointIsLeftInTime) {
  const GangStatus late = large_restoring_gang(8, {.restore_time = Seconds{20}});
  slow_down(member(1), 25);
  EXPECT_TRUE(resumes_in_time(late));
  watch(Seconds{30});
  EXPECT_GT(status().gangs.at(0).checkpoint_step, late.checkpoint_step);
}

// A gang of five runs the answer, and then its check.
TEST_F(Uneven, ANodeThatIsLeftOverNeverDelaysTheCheckOfAnAnswer) {
  for (const std::uint64_t steps : {200, 400, 800, 8000}) {
    const JobShape shape{.slice_steps = steps,
                         .runs = 2,
                         .min_nodes = 1,
                         .gang_size = 5,
                         .work = Seconds(2.0 * steps / 10)};
    const auto time_on = [&](std::size_t nodes) {
      start({.nodes = nodes}, shape);
      return watch(kForEver);
    };
    const double in_turn = time_on(5);
    EXPECT_LE(time_on(6), in_turn + 0.1) << steps;
    EXPECT_LT(time_on(10), 0.8 * in_turn) << steps;
  }
}

TEST_F(Uneven, LargeAndSmallNodesTogetherHoldWhatNeitherCould) {
  start({.nodes = 7, .caps = {256 * MiB, 256 * MiB}}, shape_for_mixed_caps());
  strike(*cluster_, Fault::kKill, 6, 0, kForEver);
  watch(Seconds{20});
  EXPECT_EQ(status().gangs.at(0).members.size(), 6u);

  strike(*cluster_, Fault::kKill, 1, 0, Seconds{40});
  watch(Seconds{30});
  EXPECT_EQ(status().state, JobState::kPaused);
  EXPECT_THAT(status().reason, testing::HasSubstr("room for 66% of it"));
  watch(kForEver);
  EXPECT_EQ(status().state, JobState::kDone);
}

}  // namespace
}  // namespace harrow::simulation
