#include "node/care/drain.h"

#include "ledger/roster.h"
#include "node/care/testing/care.h"
#include "node/tunables.h"

namespace harrow {
namespace {

TEST_F(Care, ADeadNodeIsNotTakenForTheVoterThatHasItsAddressNow) {
  NodeProfile node = live_[1].profile;
  const NodeId dead = node.id;
  const Roster roster{.members = {{.id = {1}, .node = Address::parse(node.address)}}};
  ledger_.commit({.puts = {{kRosterKey, encode(roster)}}});
  kill(1);
  EXPECT_THAT(read_drain(parts_, dead)->duties, testing::ElementsAre("it votes"));

  node.id = {"successor"};
  register_node(ledger_, node, ledger_.grant_lease(std::chrono::hours{1}));
  EXPECT_THAT(read_drain(parts_, dead)->duties, testing::IsEmpty());
  EXPECT_THAT(read_drain(parts_, node.id)->duties, testing::ElementsAre("it votes"));
}

TEST_F(Care, BlobsWithNoCopyLeftDoNotHoldUpADrainButALastCopyDoes) {
  const StoredBlob lost = result_on({1, 2, 3});
  lose(lost);
  for (std::size_t i = 0; i < kBlobsPerPage; ++i) {
    const JobId job{fmt::format("deleted{}", i)};
    ledger_.commit({.puts = {{job_keys::result_blob(job), encode(record_of(lost))}}});
  }
  const NodeId node = live_[1].profile.id;
  mark_as_draining(ledger_, node);
  EXPECT_TRUE(read_drain(parts_, node)->safe_to_stop());

  const StoredBlob last = result_on({1, 2, 3});
  for (const std::size_t other : {2, 3}) nodes_[other].blobs.remove(last.blob);
  EXPECT_THAT(read_drain(parts_, node)->duties, testing::ElementsAre("copies of files on it: 1"));
  nodes_[1].kill();
  EXPECT_FALSE(read_drain(parts_, node)->safe_to_stop());
}

TEST_F(Care, ALastCopyThatWasReadWronglyHoldsUpADrainUntilItIsReadRightlyAndMoved) {
  const StoredBlob stored = result_on({1, 2, 3});
  for (const std::size_t other : {2, 3}) nodes_[other].blobs.remove(stored.blob);
  nodes_[1].corrupt();
  ASSERT_FALSE(nodes_[1].blobs.find(stored.blob));
  const NodeId node = live_[1].profile.id;
  mark_as_draining(ledger_, node);
  EXPECT_THAT(read_drain(parts_, node)->duties,
              testing::ElementsAre(testing::HasSubstr(stored.blob.job.value)));

  nodes_[1].corrupt();  // The same bit again.
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return read_drain(parts_, node)->safe_to_stop(); }));
  kill(1);
  EXPECT_EQ(copies_of(stored), 3);
}

// The others would be safe to stop at once, and the last two holders as soon as the record changed.
TEST_F(Care, ARepairDoesNotHandAResultToNodesThatWereDrainedMeanwhile) {
  const StoredBlob stored = result_on({1, 2, 3});
  const Revision before = entry_of(stored).modified;
  kill(1);
  for (const std::size_t node : {2, 3}) mark_as_draining(ledger_, live_[node].profile.id);
  ledger_.interrupt(job_keys::kBlobs, [&] {
    for (const std::size_t node : {0, 4, 5, 6}) mark_as_draining(ledger_, live_[node].profile.id);
  });
  Repairer repairer(parts_);
  ASSERT_TRUE(tend_until(repairer, [&] { return entry_of(stored).modified > before; }));
  EXPECT_THAT(
      entry_of(stored).blob.holders,
      testing::UnorderedElementsAre(live_[2].profile.id, live_[3].profile.id, live_[7].profile.id));
}

}  // namespace
}  // namespace harrow
