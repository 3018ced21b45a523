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

// On a full disk, the block that it freed could go to root's reserve, and never come back.
TEST(Disk, AStartEmptiesTheScratchFolderAndNeedsNoNewOne) {
  const TemporaryFolder folder;
  const Path left = Disk(folder.path(), 1 * GiB).create_scratch(1 * KiB).path();
  const File scratch = File::open(left.parent_path());
  const Disk restarted(folder.path(), 1 * GiB);
  EXPECT_FALSE(std::filesystem::exists(left));
  struct stat status {};
  ASSERT_EQ(::fstat(scratch.descriptor(), &status), 0);
  EXPECT_GT(status.st_nlink, 0);
}

TEST(Disk, AStartRemovesALinkInPlaceOfTheScratchFolderAndNothingBehindIt) {
  const TemporaryFolder folder, elsewhere;
  write_file_durably(elsewhere.path() / "thesis", "not ours");
  std::filesystem::create_directory_symlink(elsewhere.path(), folder.path() / "scratch");
  const Disk disk(folder.path(), 1 * GiB);
  EXPECT_TRUE(std::filesystem::exists(elsewhere.path() / "thesis"));
  EXPECT_FALSE(std::filesystem::is_symlink(folder.path() / "scratch"));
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
