#include "store/transfer/off_voters.h"

#include <gmock/gmock.h>

#include "store/testing/local_stores.h"

namespace harrow {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

// The first five nodes vote.
class OffTheVoters : public testing::Test {
 protected:
  OffTheVoters() {
    for (const Peer& peer : nodes_.peers()) nodes_[0].voters.push_back(peer.address);
  }

  StoreNode& add_full(const std::string& host = "host") { return nodes_.add(host, 1); }

  StoredBlob put(BlobKind kind = BlobKind::kResult) {
    const Path file = nodes_[0].write_scratch("content");
    return nodes_[0].blobs.put({"job"}, file, nodes_.peers(), {}, {}, kind);
  }

  LocalStores nodes_{5};
};

TEST_F(OffTheVoters, AFileThatCannotBeReplacedGoesBeyondABudgetButASumDoesNot) {
  StoreNode& full = add_full();
  EXPECT_FALSE(full.blobs.verify(put(BlobKind::kRecomputable).blob));
  for (const BlobKind kind : {BlobKind::kResult, BlobKind::kOther}) {
    const StoredBlob stored = put(kind);
    EXPECT_THAT(stored.holders, Contains(full.peer.id));
    EXPECT_THAT(nodes_[0].blobs.ask_holders(stored, nodes_.peers()).confirmed, SizeIs(3));
  }
}

TEST_F(OffTheVoters, VotersStandInForTwoFailedNodesButNotForThree) {
  for (int i = 0; i < 2; ++i) add_full().kill();
  EXPECT_THAT(put().holders, SizeIs(3));
  add_full().kill();
  EXPECT_THAT([&] { put(); }, ThrowsMessage<Unavailable>(HasSubstr("none of the 3 live nodes")));
}

TEST_F(OffTheVoters, VotersStandInForAWholeHostUnlessTheyArePledged) {
  for (int i = 0; i < 3; ++i) add_full("other").kill();
  EXPECT_THAT(put().holders, SizeIs(3));
  nodes_[0].voters_are_pledged = true;
  EXPECT_THROW(put(), Unavailable);
}

TEST_F(OffTheVoters, TheCopyOfADrainedNodeGoesToAnotherThatDoesNotVote) {
  nodes_.add();
  const StoredBlob stored = put();
  nodes_[5].peer.draining = true;
  StoreNode& full = add_full();
  EXPECT_THAT(nodes_[0].blobs.repair(stored, nodes_.peers()), Contains(full.peer.id));
  EXPECT_TRUE(full.blobs.verify(stored.blob));
}

}  // namespace
}  // namespace harrow
