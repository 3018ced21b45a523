#include "store/folders.h"

#include <gtest/gtest.h>

namespace harrow::store {
namespace {

TEST(DurableFolders, TheWayToAFolderIsSyncedOnceEachTimeThatItIsMade) {
  const TemporaryFolder root;
  DurableFolders folders(root.path());
  const auto syncs_for_a_file = [&](const char* name) {
    folders.make(root.path() / "shards" / name);
    return folders.sync(root.path() / "shards" / name);
  };
  EXPECT_EQ(syncs_for_a_file("first"), 3);
  EXPECT_EQ(syncs_for_a_file("first"), 1);
  EXPECT_EQ(syncs_for_a_file("second"), 3);
  discard(root.path() / "shards");
  EXPECT_EQ(syncs_for_a_file("first"), 3);
  EXPECT_EQ(syncs_for_a_file("second"), 3);
}

}  // namespace
}  // namespace harrow::store
