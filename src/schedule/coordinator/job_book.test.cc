#include "schedule/coordinator/job_book.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "ledger/tunables.h"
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

// Gang 0 saved it and has ended. Two others began from it, and one of them has saved a later stage.
TEST_F(BookInALedger, AStageIsNeededWhileAGangMayReadItThoughALaterOneIsSaved) {
  const CheckpointId stage = save(0, 1, 1);
  commit({});
  save(0, 2, 1);
  const GangStatus saver{.epoch = gang(1),
                         .current_step = 10,
                         .checkpoint_step = 10,
                         .current_within = 0.6,
                         .checkpoint_within = 0.6};
  GangStatus reader = saver;
  reader.epoch = gang(2);
  reader.current_within = 0.3;
  commit({.gangs = {saver, reader}});
  EXPECT_TRUE(checkpoint_is_needed(ledger_, stage));
  commit({.gangs = {saver}});
  EXPECT_FALSE(checkpoint_is_needed(ledger_, stage));
}

}  // namespace
}  // namespace harrow::schedule
