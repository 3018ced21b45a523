// Orders of events that the simulator's members do not produce.
#include "schedule/coordinator/coordinator.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/jobs/status.h"
#include "ledger/memory_ledger.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

TEST(Coordinator, AGangIsNotRetiredOntoACheckpointThatWasLongDelayed) {
  const NodeRef node{{"n0"}};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = {.slice_steps = 10'000}}}, {node}, {});
  coordinator.on_loan({.nodes = {{node}}}, 1, {});
  Report report{.gang = coordinator.take_actions().messages.at(0).join_request.gang, .serial = 1};
  coordinator.on_loan({.recalled = {node}}, 2, Seconds{7});

  const auto dismissed_by = [&](std::uint64_t number, std::uint64_t step, Seconds cost) {
    report.step = step + 100 * cost.count();
    report.capture =
        Capture{.number = number, .step = step, .sections = {{1, {{"holder"}}}}, .cost = cost};
    report.capture->position.operation = step;
    const Seconds now{report.step / 100.0};
    coordinator.on_report(report, now);
    coordinator.on_asked({{{{}, report.gang, number}, CaptureHealth::kWhole}}, now);
    return coordinator.on_report(report, now).dismissed;
  };
  EXPECT_FALSE(dismissed_by(1, 100, Seconds{7}));
  EXPECT_TRUE(dismissed_by(2, 900, Seconds{7})) << "that is what checkpoints cost here";
}

TEST(Coordinator, InALargeClusterAGangWaitsForALateReplacement) {
  const Borrowed first{{{"n0"}}}, lost{{{"n1"}}}, spare{{{"n2"}}};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = {.slice_steps = 10, .gang_size = 2}}},
                          {.self = first.node, .cluster_size = 512}, {});
  coordinator.on_loan({.nodes = {first, lost}}, 1, {});
  coordinator.on_unreachable(coordinator.take_actions().messages.at(1), SendFailure::kRefused, {});
  for (int second = 0; second < 4; ++second) coordinator.on_tick(Seconds{second});
  coordinator.on_loan({.nodes = {first, spare}}, 2, Seconds{4});
  const Message last = coordinator.take_actions().messages.back();
  EXPECT_EQ(last.to, spare);
  EXPECT_EQ(last.join_request.rank, 1u);
}

// The last `late` of a gang's eight members say nothing, and the last four are on `second_host`.
Seconds life_of_gang(Rank late, const std::string& second_host) {
  Loan loan;
  for (Rank rank = 0; rank < 8; ++rank) {
    loan.nodes.push_back({{{fmt::format("n{}", rank)}}, rank < 4 ? "first" : second_host});
  }
  const JobShape shape{.slice_steps = 1000, .min_nodes = 8, .gang_size = 8};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = shape}}, {loan.nodes[0].node}, {});
  coordinator.on_loan(loan, 1, {});
  const Epoch gang = coordinator.take_actions().messages.at(0).join_request.gang;
  for (Seconds now{};; coordinator.on_tick(now += Seconds{1})) {
    for (Rank rank = 0; rank + late < 8; ++rank) {
      if (coordinator.on_report({.gang = gang, .rank = rank}, now).dismissed) return now;
    }
  }
}

TEST(Coordinator, ManyLateMembersOfAHostThatStillReportsAreTakenForStarved) {
  EXPECT_EQ(life_of_gang(4, "first"), kSilenceLimit + kGraceWhilePeersHear);
  EXPECT_EQ(life_of_gang(2, "first"), kSilenceLimit);
  EXPECT_EQ(life_of_gang(4, "second"), kSilenceLimit);
}

// Two gangs of one node each. The first saves the invariant work, from which the second starts.
TEST(Coordinator, ASupersededCheckpointKeepsItsShardsUntilNoGangIsReadingIt) {
  const NodeRef first{{"n0"}}, second{{"n1"}};
  const JobShape shape{.slices = 2, .invariant_steps = 1000, .slice_steps = 1000};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = shape}}, {first}, {});
  std::vector<Epoch> gangs;
  std::vector<std::uint64_t> discarded;
  const auto act = [&] {
    for (bool wrote = true; wrote;) {
      const Actions actions = coordinator.take_actions();
      for (const Message& message : actions.messages) gangs.push_back(message.join_request.gang);
      for (const Discard& one : actions.discards) discarded.push_back(one.checkpoint.number);
      wrote = actions.write.has_value();
      if (!wrote) continue;
      const auto progress =
          std::ranges::find(actions.write->puts, actions.write->reads.front(), &Put::key);
      coordinator.on_written(
          {.verdict = Verdict::kCommitted, .reads = {Entry{progress->key, progress->value}}}, {});
    }
  };
  const auto save = [&](std::uint32_t number) {
    const Capture capture{.number = number,
                          .position = {.operation = number},
                          .step = number,
                          .sections = {{1, {{"holder"}}}}};
    coordinator.on_report({.gang = gangs.front(), .serial = 1, .capture = capture}, {});
    act();
  };
  coordinator.on_loan({.nodes = {{first}}}, 1, {});
  act();
  save(1);
  coordinator.on_loan({.nodes = {{first}, {second}}}, 2, {});
  act();
  Report reader{.gang = gangs.back()};
  ASSERT_EQ(coordinator.on_report(reader, {}).assignment->resume_from->id.number, 1);

  save(2);
  save(3);
  EXPECT_EQ(discarded, std::vector<std::uint64_t>{2});
  reader.headway = Headway{.task = 1, .steps = 1.5};
  coordinator.on_report(reader, {});
  act();
  EXPECT_EQ(discarded, (std::vector<std::uint64_t>{2, 1}));
}

TEST(Coordinator, AJobThatIsLongAtAddingUpItsSumsSaysSo) {
  MemoryLedger ledger;
  const JobId job{"job"};
  const NodeRef node{{"n0"}};
  create_job(ledger, {.record = {.id = job, .shape = {.slice_steps = 10, .work = Seconds{1}}}});
  Coordinator coordinator(claim_job(ledger, job, absent("duty")).value(), {node}, {});
  coordinator.on_loan({.nodes = {{node}}}, 1, {});
  Report report;
  Seconds now{};
  // The node finishes its task at once, and then goes on reporting.
  const auto status_at = [&](Seconds time) {
    for (; now < time; coordinator.on_tick(now += Seconds{0.1})) {
      const Actions actions = coordinator.take_actions();
      for (const Message& message : actions.messages) {
        if (message.join_request.gang > report.gang) report = {.gang = message.join_request.gang};
      }
      if (actions.write) coordinator.on_written(ledger.commit(*actions.write), now);
      const std::optional<Assignment> work = coordinator.on_report(report, now).assignment;
      if (!work) continue;
      report.serial = work->serial;
      if (work->kind == Assignment::Kind::kTask) report.finished = Finished{.serial = work->serial};
    }
    return read_job_status(ledger, job).value();
  };
  EXPECT_EQ(status_at(Seconds{3}).reason, "");
  for (const Seconds time : {Seconds{10}, Seconds{74}}) {
    const JobStatus status = status_at(time);
    EXPECT_EQ(status.state, JobState::kRunning);
    EXPECT_TRUE(status.gangs.empty());
    EXPECT_EQ(status.reason, "its sums are being added up and stored, by node n0");
  }
}

// A gang of one node, in an operation of one step that is far longer than all the others.
class LongOperation : public testing::Test {
 protected:
  static constexpr std::uint64_t kStep = 998;  // Where it begins.

  LongOperation() {
    coordinator_.on_loan({.nodes = {{node_}}}, 1, {});
    join_newest_gang();
  }

  void join_newest_gang() {
    for (const Message& message : coordinator_.take_actions().messages) {
      report_ = {.gang = std::max(report_.gang, message.join_request.gang), .serial = 1};
    }
  }

  Order report(double share_done, Seconds now) {
    report_.step = kStep;
    report_.headway = Headway{.steps = kStep + share_done};
    return coordinator_.on_report(report_, now);
  }

  // The gang saves here and fails. Its successor finds the holders away, and a third starts afresh.
  CheckpointId set_aside_at(double share) {
    const CheckpointId id{.epoch = report_.gang, .number = 1};
    report_.capture = Capture{.number = 1,
                              .position = {.operation = 1, .within = {1, 2, {1}}},
                              .step = kStep,
                              .sections = {{1, {{"holder"}}}},
                              .steps_within = share};
    for (const auto kind : {Failure::Kind::kGangBroken, Failure::Kind::kHoldersAway}) {
      report_.failure = Failure{kind, "it failed"};
      report(0, now_);
      for (const Epoch failed = report_.gang; report_.gang == failed; join_newest_gang()) {
        HARROW_CHECK(now_ < Seconds{600});
        coordinator_.on_tick(now_ += Seconds{1});
      }
    }
    return id;
  }

  const NodeRef node_{{"n0"}};
  Coordinator coordinator_{
      {.epoch = {1}, .entry = {.shape = {.slice_steps = kStep + 2}}}, {node_}, {}};
  Report report_;
  Seconds now_{};
};

TEST_F(LongOperation, ARecalledGangSavesThoughItHasFewStepsLeft) {
  report(0.1, Seconds{5});
  coordinator_.on_loan({.recalled = {node_}}, 2, Seconds{5});
  EXPECT_GT(report(0.1, Seconds{5}).checkpoint_interval, Seconds{0}) << "it may be about to end";
  EXPECT_EQ(report(0.2, Seconds{7}).checkpoint_interval, Seconds{0});
}

TEST_F(LongOperation, AGangThatBeganItAgainReturnsToALaterStageWhoseHoldersAreBack) {
  const CheckpointId checkpoint = set_aside_at(0.9);
  ASSERT_FALSE(report(0.1, now_).dismissed);
  coordinator_.on_checkpoint_back(checkpoint, now_);
  EXPECT_TRUE(report(0.1, now_).dismissed);
}

TEST_F(LongOperation, EachFailureOfAGangThatHasSavedAStageCountsAsARecovery) {
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = {.slice_steps = 2}}}, {node_}, {});
  Report report{.serial = 1, .failure = Failure{}};
  Progress shown;
  const auto act = [&] {
    for (Actions actions; (actions = coordinator.take_actions()).write;) {
      if (!actions.messages.empty()) report.gang = actions.messages.back().join_request.gang;
      const auto progress =
          std::ranges::find(actions.write->puts, actions.write->reads.front(), &Put::key);
      shown = decode<Progress>(progress->value);
      coordinator.on_written(
          {.verdict = Verdict::kCommitted, .reads = {Entry{progress->key, progress->value}}}, {});
    }
  };
  coordinator.on_loan({.nodes = {{node_}}}, 1, {});
  act();
  for (const std::uint32_t stage : {1, 2}) {
    const Capture capture{.number = 1,
                          .position = {.operation = 1, .within = {stage, 4, {stage}}},
                          .sections = {{1, {{"holder"}}}},
                          .steps_within = stage / 4.0};
    coordinator.on_report({.gang = report.gang, .serial = 1, .capture = capture}, {});
    act();
    coordinator.on_report(report, {});
    act();
    EXPECT_EQ(shown.recoveries, stage);
  }
  coordinator.on_report(report, {});
  act();
  EXPECT_EQ(shown.recoveries, 2) << "that gang had not resumed";
}

TEST_F(LongOperation, AGangThatHasPassedThatStageGoesOn) {
  const CheckpointId checkpoint = set_aside_at(0.5);
  report(0.6, now_);
  coordinator_.on_checkpoint_back(checkpoint, now_);
  EXPECT_FALSE(report(0.6, now_).dismissed);
}

// Of two ranges one is soon done, and its gang duplicates the other. That range's first gang then
// saves the middle of a long operation, and fails.
bool duplicate_carries_on_from(double share_done) {
  const NodeRef slow{{"n0"}}, fast{{"n1"}};
  const JobShape shape{.slices = 200, .slices_per_range = 100, .slice_steps = 10};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = shape}}, {slow}, {});
  coordinator.on_loan({.nodes = {{slow}, {fast}}}, 1, {});
  const std::vector<Message> messages = coordinator.take_actions().messages;
  Report original{.gang = messages.at(0).join_request.gang, .serial = 1, .step = 10};
  Report duplicate{.gang = messages.at(1).join_request.gang, .serial = 1};
  const Seconds now{100};
  coordinator.on_report(original, now);
  duplicate.finished = Finished{.serial = 1};
  HARROW_CHECK(coordinator.on_report(duplicate, now).assignment.value().task == 0);

  duplicate = {.gang = duplicate.gang, .serial = 2, .step = 10};
  duplicate.headway = Headway{.steps = 10 + share_done};
  coordinator.on_report(duplicate, now);
  original.capture = Capture{.number = 1,
                             .position = {.slice = 1, .within = {1, 2, {1}}},
                             .step = 10,
                             .sections = {{1, {{"holder"}}}},
                             .steps_within = 0.5};
  original.failure = Failure{Failure::Kind::kOwn, "it failed"};
  coordinator.on_report(original, now);
  return !coordinator.on_report(duplicate, now).dismissed;
}

TEST(Coordinator, ADuplicateTakesOverOnlyIfItHasPassedTheSavedStage) {
  EXPECT_TRUE(duplicate_carries_on_from(0.6));
  EXPECT_FALSE(duplicate_carries_on_from(0.1));
}

// Two gangs of one node each. The first saves the invariant work, from which the second starts.
TEST(Coordinator, AGangIsNeverShownBehindTheStageThatItStartedFrom) {
  const NodeRef first{{"n0"}}, second{{"n1"}};
  const JobShape shape{.slices = 2, .invariant_steps = 1000, .slice_steps = 1000};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = shape}}, {first}, {});
  Epoch saver;
  std::vector<GangStatus> shown;
  const auto act = [&] {
    for (Actions actions; (actions = coordinator.take_actions()).write;) {
      if (saver == Epoch{}) saver = actions.messages.at(0).join_request.gang;
      for (const Put& put : actions.write->puts) {
        if (put.key == job_keys::gangs({})) shown = decode<std::vector<GangStatus>>(put.value);
      }
      const auto progress =
          std::ranges::find(actions.write->puts, actions.write->reads.front(), &Put::key);
      coordinator.on_written(
          {.verdict = Verdict::kCommitted, .reads = {Entry{progress->key, progress->value}}}, {});
    }
  };
  const auto save = [&](std::uint32_t number, std::uint64_t step) {
    const Capture capture{.number = number,
                          .position = {.operation = number, .within = {1, 2, {1}}},
                          .step = step,
                          .sections = {{1, {{"holder"}}}},
                          .steps_within = 3.5};
    coordinator.on_report({.gang = saver, .serial = 1, .step = step, .capture = capture}, {});
    act();
  };
  coordinator.on_loan({.nodes = {{first}}}, 1, {});
  act();
  save(1, 10);
  coordinator.on_loan({.nodes = {{first}, {second}}}, 2, {});
  act();
  save(2, 20);
  ASSERT_EQ(shown.size(), 2);
  EXPECT_EQ(shown[0].current_step + shown[0].current_within, 23.5);
  EXPECT_EQ(shown[1].current_step + shown[1].current_within, 13.5);
}

bool is_given_up_after(Seconds silence, std::size_t cluster_size) {
  const NodeRef node{{"n0"}};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = {.slice_steps = 10'000}}},
                          {.self = node, .cluster_size = cluster_size}, {});
  coordinator.on_loan({.nodes = {{node}}}, 1, {});
  const Report report{.gang = coordinator.take_actions().messages.at(0).join_request.gang,
                      .serial = 1};
  coordinator.on_report(report, {});
  for (Seconds now{}; now <= silence; now += Seconds{1}) coordinator.on_tick(now);
  return coordinator.on_report(report, silence).dismissed;
}

TEST(Coordinator, AMemberOfALargeClusterMayBeSilentForLongerButNotForEver) {
  EXPECT_TRUE(is_given_up_after(Seconds{7}, 32));
  EXPECT_FALSE(is_given_up_after(Seconds{7}, 1000));
  EXPECT_TRUE(is_given_up_after(Seconds{11}, 1000));
}

// Rank 1 reports once. Rank 0 goes on reporting, and hears from it for `heard_for`.
Seconds time_to_give_up(Seconds heard_for) {
  const NodeRef node{{"n0"}}, other{{"n1"}};
  const JobShape shape{.slice_steps = 10'000, .min_nodes = 2, .gang_size = 2};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = shape}}, {node}, {});
  coordinator.on_loan({.nodes = {{node}, {other}}}, 1, {});
  Report report{.gang = coordinator.take_actions().messages.at(0).join_request.gang, .serial = 1};
  coordinator.on_report({.gang = report.gang, .rank = 1}, {});
  for (Seconds now{};; now += Seconds{1}) {
    report.heard = now <= heard_for ? std::vector<Rank>{1} : std::vector<Rank>{};
    coordinator.on_tick(now);
    if (coordinator.on_report(report, now).dismissed) return now;
  }
}

bool breaks_its_gang(SendFailure failure) {
  const NodeRef self{{"n0"}}, one{{"n1"}}, other{{"n2"}};
  const JobShape shape{.slice_steps = 10'000, .min_nodes = 2, .gang_size = 2};
  Coordinator coordinator({.epoch = {1}, .entry = {.shape = shape}}, {self}, {});
  coordinator.on_loan({.nodes = {{one}, {other}}}, 1, {});
  const Message second = coordinator.take_actions().messages.at(1);
  const Report report{.gang = second.join_request.gang, .serial = 1};
  coordinator.on_report(report, {});
  coordinator.on_unreachable(second, failure, Seconds{2});
  coordinator.on_tick(Seconds{2});
  return coordinator.on_report(report, Seconds{2}).dismissed;
}

TEST(Coordinator, OneJoinRequestThatTimesOutBreaksNoGangButOneThatIsRefusedDoes) {
  EXPECT_FALSE(breaks_its_gang(SendFailure::kUnanswered));
  EXPECT_TRUE(breaks_its_gang(SendFailure::kRefused));
}

TEST(Coordinator, ASilentMemberIsKeptWhileItsPeersHearFromItButNotForEver) {
  EXPECT_EQ(time_to_give_up(Seconds{0}), Seconds{5});
  EXPECT_EQ(time_to_give_up(Seconds{12}), Seconds{17});
  EXPECT_EQ(time_to_give_up(Seconds{1000}), Seconds{25});
}

}  // namespace
}  // namespace harrow::schedule
