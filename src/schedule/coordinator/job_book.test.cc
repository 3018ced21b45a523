#include "schedule/coordinator/job_book.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "ledger/tunables.h"
#include "schedule/coordinator/coordinator.h"
#include "schedule/scheduler.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// A job of which each task has its own gang.
class BookInALedger : public testing::Test {
 protected:
  static constexpr std::uint64_t kTasks = 8192;

  Claim claim() {
    const Outcome outcome = ledger_.commit(
        {.puts = {{job_keys::epoch(job_), ""}, {job_keys::plan_hash(job_), Digest{}.hex()}}});
    return {.job = job_, .epoch = {outcome.revision}, .entry = {.shape = {.slices = kTasks}}};
  }

  Epoch gang(std::uint64_t serial) const {
    return {(claim_.epoch.value << kGangSerialBits) + serial};
  }

  CheckpointId save(std::uint64_t task, std::uint32_t number, std::size_t sections) {
    const CheckpointId id{job_, gang(task), number};
    const CapturePlacement section{1, std::vector(10, NodeId{"node-123.rack-12.example.org"})};
    book_.set_checkpoint(
        task,
        {.id = id, .position = {.operation = number}, .captures = std::vector(sections, section)});
    return id;
  }

  // False if there was nothing to write.
  bool commit(const Snapshot& snapshot) {
    const std::optional<Transaction> write = book_.write(snapshot);
    if (!write) return false;
    Bytes size = 0;
    for (const Put& put : write->puts) size += put.key.size() + put.value.size();
    EXPECT_LT(size, kMaxTransactionBytes);
    EXPECT_LT(write->puts.size() + write->deletes.size(), kMaxOperations);
    EXPECT_EQ(book_.settle(ledger_.commit(*write)), JobBook::Fate::kApplied);
    return true;
  }

  std::size_t manifests() { return read_manifests(ledger_, job_).size(); }

  const JobId job_{"job"};
  MemoryLedger ledger_;
  const Claim claim_ = claim();
  JobBook book_{claim_};
};

TEST_F(BookInALedger, ManyLargeManifestsTakeSeveralTransactions) {
  for (std::uint64_t task = 0; task < 32; ++task) save(task, 1, kMostSectionsOfAGang);
  while (commit({})) {
  }
  EXPECT_EQ(manifests(), 32);
}

TEST_F(BookInALedger, SoDoThoseThatHavePiledUpBehindAStalledLedger) {
  for (std::uint64_t task = 0; task < kTasks; ++task) save(task, 1, 0);
  while (commit({})) {
  }
  ASSERT_EQ(manifests(), kTasks);
  for (std::uint64_t task = 0; task < kTasks / 2; ++task) save(task, 2, 0);
  book_.add_sum(kTasks - 1, {});
  commit({});
  EXPECT_FALSE(ledger_.get(job_keys::checkpoint(job_, kTasks - 1))) << "it goes with its sum";
}

// They have retired onto those checkpoints. A job that uses no node loses its coordinator.
TEST_F(BookInALedger, NothingIsGivenUpUntilTheLastManifestIsWritten) {
  constexpr std::uint64_t kGangs = 32;
  Snapshot running{.demand = {.in_use = {NodeId{"node"}}}};
  for (std::uint64_t task = 0; task <= kGangs; ++task) running.gangs.push_back({gang(task)});
  for (std::uint64_t task = 0; task < kGangs; ++task) save(task, 1, 1);
  commit(running);

  std::vector<CheckpointId> newest;
  for (std::uint64_t task = 0; task < kGangs; ++task) {
    newest.push_back(save(task, 2, kMostSectionsOfAGang));
  }
  std::size_t discards = 0;
  while (commit({.gangs = {running.gangs.back()}})) {
    const Manifests written = read_manifests(ledger_, job_);
    ASSERT_EQ(written.size(), kGangs);
    for (const CheckpointId& id : newest) ASSERT_TRUE(checkpoint_is_needed(ledger_, id));
    discards += book_.take_discards().size();
    const bool complete =
        std::ranges::all_of(written, [](const auto& one) { return one.second.id.number == 2; });
    EXPECT_EQ(discards, complete ? kGangs : 0);
    const auto entry = decode_entry<QueueEntry>(ledger_.get(job_keys::queue(job_)));
    EXPECT_EQ(entry->demand.in_use.empty(), complete);
  }
}

// Its gangs have two members each, and the invariant work is 1,000 steps.
class CoordinatorInALedger : public BookInALedger {
 protected:
  CoordinatorInALedger() {
    ledger_.commit({.puts = {{job_keys::loan(job_), encode(Loan{.coordinator = NodeRef{}})}}});
  }

  Claim claim_of_two_ranges() const {
    Claim claim = claim_;
    claim.entry.shape = {
        .slices = 2, .invariant_steps = 1000, .slice_steps = 1000, .min_nodes = 2, .gang_size = 2};
    return claim;
  }

  void lend(std::vector<std::string> nodes) {
    Loan loan;
    for (const std::string& node : nodes) loan.nodes.push_back({{{node}}});
    coordinator_.on_loan(loan, ++loans_, now_);
  }

  void write() {
    coordinator_.on_tick(now_ += kMemberReportInterval);
    while (const auto write = coordinator_.take_actions().write) {
      coordinator_.on_written(ledger_.commit(*write), now_);
    }
  }

  void report(std::uint64_t serial, Rank rank, Report report) {
    report.gang = gang(serial);
    report.rank = rank;
    report.serial = 1;
    coordinator_.on_report(report, now_);
  }

  // In one operation, at so many tenths of it.
  static Capture stage(std::uint64_t number, std::uint32_t tenths) {
    return {.number = number,
            .position = {.operation = 1, .within = {tenths, 10, {tenths}}},
            .step = 10,
            .sections = {{1, {{"holder"}}}},
            .steps_within = tenths / 10.0};
  }

  CheckpointId save(std::uint64_t serial, const Capture& capture) {
    const Headway headway{.steps = capture.step + capture.steps_within};
    for (const Rank rank : {0, 1}) {
      report(serial, rank, {.step = capture.step, .capture = capture, .headway = headway});
    }
    return {job_, gang(serial), capture.number};
  }

  // Gang 1 saved it and has ended. Gangs 2 and 3 begin from it.
  CheckpointId leave_to_two_readers(const Capture& capture) {
    lend({"a", "b"});
    const CheckpointId id = save(1, capture);
    write();
    lend({});
    for (const Rank rank : {0, 1}) report(1, rank, {.failure = Failure{}});
    lend({"c", "d", "e", "f"});
    write();
    return id;
  }

  Coordinator coordinator_{claim_of_two_ranges(), {}, {}};
  Revision loans_ = 0;
  Seconds now_{};
};

TEST_F(CoordinatorInALedger, ACheckpointIsOnItsWayUntilItIsCommittedOrGivenUpOrItsGangHasEnded) {
  const auto on_its_way = [&](std::uint64_t number) {
    return checkpoint_is_on_its_way(ledger_, {job_, gang(1), number});
  };
  lend({"a", "b"});
  EXPECT_TRUE(on_its_way(1)) << "its gang is not yet listed";
  report(1, 0, {.capture = stage(1, 3)});
  write();
  EXPECT_TRUE(on_its_way(1));
  save(1, stage(1, 3));
  EXPECT_TRUE(on_its_way(1));
  write();
  EXPECT_EQ(manifests(), 1);
  EXPECT_FALSE(on_its_way(1));

  save(1, {.number = 2, .trouble = "no room"});
  write();
  EXPECT_FALSE(on_its_way(2));
  EXPECT_TRUE(on_its_way(3));
  lend({});
  for (const Rank rank : {0, 1}) report(1, rank, {.failure = Failure{}});
  write();
  EXPECT_FALSE(on_its_way(3));
}

TEST_F(CoordinatorInALedger, NoCheckpointIsOnItsWayOnceItsCoordinatorHasGone) {
  lend({"a", "b"});
  write();
  const CheckpointId id{job_, gang(1), 1};
  EXPECT_TRUE(checkpoint_is_on_its_way(ledger_, id));
  ledger_.commit({.puts = {{job_keys::loan(job_), encode(Loan{.paused = true})}}});
  EXPECT_FALSE(checkpoint_is_on_its_way(ledger_, id));

  // It was only paused, and has not heard of that.
  save(1, stage(1, 3));
  write();
  EXPECT_EQ(manifests(), 0);
}

TEST_F(CoordinatorInALedger, NorOnceItHasASuccessor) {
  lend({"a", "b"});
  write();
  const CheckpointId id{job_, gang(1), 1};
  EXPECT_TRUE(checkpoint_is_on_its_way(ledger_, id));
  claim();
  EXPECT_FALSE(checkpoint_is_on_its_way(ledger_, id));
}

TEST_F(CoordinatorInALedger, AStageIsNeededWhileAGangMayReadItThoughALaterOneIsSaved) {
  const CheckpointId first = leave_to_two_readers(stage(1, 3));
  const CheckpointId later = save(2, stage(1, 6));
  write();
  ASSERT_EQ(read_manifests(ledger_, job_).begin()->second.id, later);
  EXPECT_TRUE(checkpoint_is_needed(ledger_, first));

  report(3, 0, {.step = 11, .headway = Headway{.task = 1, .steps = 11}});
  write();
  EXPECT_TRUE(checkpoint_is_needed(ledger_, first)) << "rank 1 has yet to read its part";
  report(3, 1, {.step = 11, .headway = Headway{.task = 1, .steps = 11}});
  write();
  EXPECT_FALSE(checkpoint_is_needed(ledger_, first));
}

}  // namespace
}  // namespace harrow::schedule
