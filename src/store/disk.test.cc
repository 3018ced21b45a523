#include "store/disk.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/error.h"

namespace harrow {
namespace {

// A sparse file would let any number of writers count on the same room, and fill the disk together.
TEST(Disk, AScratchFileHoldsItsRoomOnTheFileSystemBeforeItIsWritten) {
  const TemporaryFolder folder;
  const File file = Disk(folder.path(), 1 * GiB).create_scratch(10 * MiB);
  struct stat status {};
  ASSERT_EQ(::fstat(file.descriptor(), &status), 0);
  EXPECT_GE(Bytes(status.st_blocks) * 512, 10 * MiB);
}

TEST(Disk, RoomIsProvedOnlyWhereItIsInDoubt) {
  const TemporaryFolder folder;
  Disk disk(folder.path(), 128 * MiB);
  EXPECT_FALSE(disk.prove_room(1 * MiB, 8));
  EXPECT_TRUE(disk.prove_room(20 * MiB, 8));
  EXPECT_THROW(disk.prove_room(120 * MiB, 8), Unavailable);
  EXPECT_EQ(disk.available(), 128 * MiB);
}

}  // namespace
}  // namespace harrow
