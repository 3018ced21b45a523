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

}  // namespace
}  // namespace harrow
