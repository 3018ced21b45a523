#include <gmock/gmock.h>

#include "ledger/jobs/keys.h"
#include "schedule/coordinator/coordinator.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

using testing::ElementsAre;

// A gang has a good checkpoint, number 1, and then takes a minute to save number 2.
class ASlowSave : public testing::Test {
 protected:
  explicit ASlowSave(bool saves = true) {
    coordinator_.on_loan({.nodes = {{node_}}}, 1, now_);
    act();
    if (saves) save(1, {});
  }

  void act() {
    for (Actions actions = coordinator_.take_actions();; actions = coordinator_.take_actions()) {
      for (const Message& message : actions.messages) gang_ = message.join_request.gang;
      for (const Discard& one : actions.discards) discarded_.push_back(one.checkpoint.number);
      if (!actions.write) return;
      const auto& puts = actions.write->puts;
      for (const Put& put : puts) {
        if (put.key == job_keys::gangs({})) listed_ = decode<std::vector<GangStatus>>(put.value);
      }
      const auto progress = std::ranges::find(puts, actions.write->reads.front(), &Put::key);
      const Reads reads{Entry{progress->key, progress->value}};
      coordinator_.on_written({.verdict = Verdict::kCommitted, .reads = reads}, now_);
    }
  }

  void save(std::uint32_t number, Seconds cost = Seconds{60}, Bytes size = 1) {
    Report report{.gang = gang_, .serial = 1};
    report.capture = {.number = number, .step = number, .cost = cost, .held_up = cost};
    report.capture->position.operation = number;
    report.capture->sections = {{size, {{"holder"}}}};
    coordinator_.on_report(report, now_ += cost);
    act();
  }

  Healths second_is(CaptureHealth health) const { return {{{{}, gang_, 2}, health}}; }

  void holders_say(CaptureHealth health) {
    coordinator_.on_asked(second_is(health), now_);
    act();
  }

  void reach(double steps, bool leaving = false) {
    const Report report{.gang = gang_,
                        .serial = 1,
                        .step = static_cast<std::uint64_t>(steps),
                        .headway = Headway{.steps = steps},
                        .leaving = leaving};
    coordinator_.on_report(report, now_);
  }

  void expect_one_more_save() {
    EXPECT_THAT(discarded_, ElementsAre(1));
    EXPECT_FALSE(is_dismissed());
    save(3, {});
    EXPECT_TRUE(is_dismissed());
  }

  bool is_dismissed() {
    return coordinator_.on_report({.gang = gang_, .serial = 1}, now_).dismissed;
  }

  const NodeRef node_{{"n0"}};
  Seconds now_{};
  const QueueEntry entry_{.shape = {.slice_steps = 1000}, .following = Following{1, true}};
  Coordinator coordinator_{{.epoch = {1}, .entry = entry_}, {node_}, {}};
  Epoch gang_;
  std::vector<GangStatus> listed_;
  std::vector<std::uint64_t> discarded_;
};

TEST_F(ASlowSave, SupersedesTheCheckpointBeforeOnlyOnTheWordOfAllItsHolders) {
  save(2);
  holders_say(CaptureHealth::kWorn);
  EXPECT_THAT(discarded_, ElementsAre());
  EXPECT_EQ(coordinator_.unproven().size(), 1);
  coordinator_.on_health(second_is(CaptureHealth::kWhole), now_);
  act();
  EXPECT_THAT(discarded_, ElementsAre(1));
  EXPECT_TRUE(coordinator_.unproven().empty());
}

TEST_F(ASlowSave, IsGivenUpIfItHasLostItsShardsAndARecalledGangSavesAgain) {
  coordinator_.on_loan({.recalled = {node_}}, 2, now_);
  save(2);
  holders_say(CaptureHealth::kLost);
  EXPECT_THAT(discarded_, ElementsAre(2));
  EXPECT_FALSE(is_dismissed());
}

TEST_F(ASlowSave, EndsARecalledGangOnceItsHoldersHaveAnswered) {
  coordinator_.on_loan({.recalled = {node_}}, 2, now_);
  save(2);
  EXPECT_FALSE(is_dismissed());
  holders_say(CaptureHealth::kWhole);
  EXPECT_THAT(discarded_, ElementsAre(1));
  EXPECT_TRUE(is_dismissed());
}

TEST_F(ASlowSave, ThatLacksWorkFromBeforeARecallIsFollowedByAnother) {
  reach(2.5);
  coordinator_.on_loan({.recalled = {node_}}, 2, now_);
  save(2);
  holders_say(CaptureHealth::kWhole);
  expect_one_more_save();
}

TEST_F(ASlowSave, ThatLacksWorkFromBeforeANoticeIsFollowedByAnother) {
  coordinator_.on_loan({.recalled = {node_}}, 2, now_);
  save(2);
  reach(3, /*leaving=*/true);
  holders_say(CaptureHealth::kWhole);
  expect_one_more_save();
}

class ALongStep : public ASlowSave {
 protected:
  ALongStep() : ASlowSave(/*saves=*/false) {}
};

TEST_F(ALongStep, ShowsItsFinishedPartsAsProgress) {
  const auto shown_after = [&](int seconds, double steps) {
    for (; seconds > 0; --seconds) {
      now_ += Seconds{1};
      coordinator_.on_report({.gang = gang_, .serial = 1, .headway = Headway{.steps = steps}},
                             now_);
      act();
    }
    return listed_.at(0).current_within;
  };
  EXPECT_EQ(shown_after(5, 0.25), 0);
  EXPECT_EQ(shown_after(10, 0.25), 0.25);
  EXPECT_EQ(shown_after(2, 0.5), 0.5);
}

using AWideSave = ASlowSave;

TEST_F(AWideSave, LeavesTheLastNarrowOneUntilThereIsAnother) {
  save(2, {});
  save(3, {}, 4);
  save(4, Seconds{60}, 4);
  EXPECT_THAT(discarded_, ElementsAre(1));
  coordinator_.on_asked({{{{}, gang_, 4}, CaptureHealth::kWhole}}, now_);
  act();
  EXPECT_THAT(discarded_, ElementsAre(1, 3));
  EXPECT_TRUE(coordinator_.unproven().empty());
  save(5, {});
  EXPECT_THAT(discarded_, ElementsAre(1, 3, 4, 2));
}

TEST_F(AWideSave, LeavesNoneWithUnderHalfOfItsSteps) {
  save(2, {}, 4);
  EXPECT_THAT(discarded_, ElementsAre());
  save(3, {}, 4);
  EXPECT_THAT(discarded_, ElementsAre(2, 1));
}

TEST_F(AWideSave, ThatFindsNoRoomTakesThatOfTheNarrowOneAndNobodyIsBlamed) {
  save(2, {}, 4);
  Report report{.gang = gang_, .serial = 1};
  report.capture = {.number = 3, .step = 3, .unwritten = true, .trouble = "no room"};
  EXPECT_THAT(coordinator_.on_report(report, now_).without_disk, ElementsAre());
  coordinator_.on_tick(now_);
  act();
  EXPECT_THAT(discarded_, testing::UnorderedElementsAre(1, 3));
  EXPECT_FALSE(is_dismissed());
  save(4, {}, 16);
  EXPECT_EQ(discarded_.back(), 2);
}

}  // namespace
}  // namespace harrow::schedule
