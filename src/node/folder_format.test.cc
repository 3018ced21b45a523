#include "node/folder_format.h"

#include <gmock/gmock.h>

#include "ledger/cluster_stamp.h"

namespace harrow {
namespace {

TEST(Folders, AStoreIsRefusedInTheFolderOfAnotherClustersNodeOfTheSameName) {
  const TemporaryFolder ours, theirs;
  const NodeId node{"n1"};
  claim_folder(ours.path(), node);
  claim_folder(theirs.path(), node);
  std::filesystem::create_directory(ours.path() / "store");
  EXPECT_FALSE(mark_store(ours.path()));
  ClusterStamp(ours.path() / "cluster").set({1});
  ClusterStamp(theirs.path() / "cluster").set({2});
  EXPECT_TRUE(mark_store(ours.path()));
  EXPECT_NO_THROW(claim_folder(ours.path(), node));
  std::filesystem::rename(ours.path() / "store", theirs.path() / "store");
  EXPECT_THROW(claim_folder(theirs.path(), node), Refused);
}

}  // namespace
}  // namespace harrow
