#include <gtest/gtest.h>

#include "ledger/nodes/losses.h"
#include "schedule/coordinator/coordinator.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

Losses losses_every(Seconds gap, int count, std::uint64_t nodes) {
  Losses losses;
  for (int i = count - 1; i >= 0; --i) losses.add({-i * gap, nodes});
  return losses;
}

TEST(Saving, TheClustersRateFollowsAStreamOfLossesAndFadesAfterIt) {
  const double truth = 0.1 / 60;
  EXPECT_EQ(Losses{}.rate({}), 0);
  EXPECT_GT(losses_every(Seconds{20}, 1, 30).rate({}), truth / 2);
  EXPECT_NEAR(losses_every(Seconds{20}, 100, 30).rate(Seconds{10}), truth, truth / 10);
  EXPECT_LT(losses_every(Seconds{20}, 100, 30).rate(std::chrono::days(1)), truth / 100);
}

TEST(Saving, AJobThatHasNeverFailedSavesByTheClustersRate) {
  CheckpointPolicy policy({}, std::nullopt);
  policy.measured(Seconds{1});
  EXPECT_GT(policy.interval({}, 0, 30), Seconds{80});
  policy.note_failure_rate(1.0 / (30 * 18));
  EXPECT_NEAR(policy.interval({}, 0, 30).count(), 6, 1e-9);
  EXPECT_GT(policy.interval({}, 0, 1), Seconds{30});
}

TEST(Saving, TheCostOfASaveFollowsTheMembersThatShareIt) {
  JobShape shape{.min_nodes = 5, .gang_size = 96, .checkpoint_bytes = 10'000'000'000};
  CheckpointPolicy policy(shape, std::nullopt);
  policy.note_gang(5, 5);
  EXPECT_NEAR(policy.cost().count(), 10, 1e-9);
  policy.measured(Seconds{20});
  policy.note_gang(10, 10);
  EXPECT_NEAR(policy.cost().count(), 10, 1e-9);
  policy.note_gang(20, 1);
  EXPECT_NEAR(policy.cost().count(), 25, 1e-9);

  shape.resume_time = Seconds{16};
  CheckpointPolicy on_fast_nodes(shape, std::nullopt);
  on_fast_nodes.note_gang(5, 5);
  EXPECT_NEAR(on_fast_nodes.cost().count(), 1, 1e-9);
}

TEST(Saving, TimeThatBrokenGangsHaveLostCountsTowardsTheNextCheckpoint) {
  CheckpointPolicy policy({}, Seconds{30});
  policy.note_lost(Seconds{20});
  EXPECT_EQ(policy.interval({}, 1, 8), Seconds{10});
  policy.note_lost(Seconds{20});
  EXPECT_LT(policy.interval({}, 2, 8), Seconds{2});
  policy.measured(Seconds{1});
  EXPECT_EQ(policy.interval({}, 2, 8), Seconds{30});
}

class SavingForABackup : public testing::Test {
 protected:
  SavingForABackup() {
    coordinator_.on_loan({.nodes = {{node_}}}, 1, now_);
    act();
  }

  void act() {
    for (Actions actions = coordinator_.take_actions();; actions = coordinator_.take_actions()) {
      for (const Message& message : actions.messages) gang_ = message.join_request.gang;
      for (const Discard& one : actions.discards) discarded_.push_back(one.checkpoint.number);
      if (!actions.to_ask_for.empty()) {
        coordinator_.on_asked({{actions.to_ask_for.front().id, CaptureHealth::kWhole}}, now_);
        continue;
      }
      if (!actions.write) return;
      const auto& puts = actions.write->puts;
      const auto progress = std::ranges::find(puts, actions.write->reads.front(), &Put::key);
      coordinator_.on_written(
          {.verdict = Verdict::kCommitted, .reads = {Entry{progress->key, progress->value}}}, now_);
    }
  }

  Order save(std::uint32_t number, Seconds cost) {
    now_ += Seconds{1};
    const Capture capture{.number = number,
                          .position = {.operation = number},
                          .step = number,
                          .sections = {{1, {{"holder"}}}},
                          .cost = cost};
    return coordinator_.on_report({.gang = gang_, .serial = 1, .capture = capture}, now_);
  }

  const NodeRef node_{{"n0"}};
  Seconds now_{};
  Coordinator coordinator_{{.epoch = {1}, .entry = {.shape = {.slice_steps = 1000}}}, {node_}, {}};
  Epoch gang_;
  std::vector<std::uint64_t> discarded_;
};

TEST_F(SavingForABackup, OnlyACommittedCheckpointThatBeganAfterTheRequestIsFresh) {
  const SaveRequest request{.number = 7};
  EXPECT_EQ(coordinator_.on_save_request(request, now_ += Seconds{3}), SaveState::kSaving);
  EXPECT_EQ(save(1, Seconds{2}).checkpoints_wanted, 2);
  act();
  EXPECT_EQ(coordinator_.on_save_request(request, now_), SaveState::kSaving);
  EXPECT_EQ(save(2, Seconds{0.5}).checkpoints_wanted, 0);
  EXPECT_EQ(coordinator_.on_save_request(request, now_), SaveState::kSaving);
  act();
  EXPECT_EQ(coordinator_.on_save_request(request, now_), SaveState::kSaved);
}

TEST_F(SavingForABackup, ASaveThatFailsIsNotCalledSaved) {
  const SaveRequest request{.number = 7};
  coordinator_.on_save_request(request, now_ += Seconds{3});
  const Capture failed{.number = 1, .unwritten = true, .trouble = "its disk is full"};
  coordinator_.on_report({.gang = gang_, .serial = 1, .capture = failed}, now_ += Seconds{1});
  act();
  EXPECT_EQ(coordinator_.on_save_request(request, now_), SaveState::kFailed);
  save(2, {});
  act();
  EXPECT_EQ(coordinator_.on_save_request(request, now_), SaveState::kSaved);
}

TEST_F(SavingForABackup, ACheckpointThatIsBeingCopiedKeepsItsShardsUntilTheRequestLapses) {
  save(1, {});
  coordinator_.on_save_request({.keep = {{{}, gang_, 1}}}, now_);
  save(2, {});
  save(3, {});
  act();
  EXPECT_EQ(discarded_, std::vector<std::uint64_t>{2});
  now_ += kBackupHoldTime;
  save(4, {});
  act();
  EXPECT_EQ(discarded_, (std::vector<std::uint64_t>{2, 1, 3}));
}

}  // namespace
}  // namespace harrow::schedule
