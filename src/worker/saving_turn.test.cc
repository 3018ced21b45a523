#include "worker/saving_turn.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

class SavingTurns : public ::testing::Test {
 protected:
  std::vector<File> files_of(Bytes size) {
    std::vector<File> files;
    files.push_back(File::create(disk_.scratch_path()));
    files.back().resize(size);
    return files;
  }

  const TemporaryFolder folder_;
  Disk disk_{folder_.path(), 4 * GiB};
};

TEST_F(SavingTurns, ASmallCaptureIsSpilledWithoutWaitingForItsTurnOrForTheDisk) {
  const std::vector<File> files = files_of(MiB);
  {
    SavingTurn turn(disk_);
    turn.cache_if_small(files);
    EXPECT_TRUE(turn.admit());
    EXPECT_TRUE(store::CachedFiles::holds(files.front()));
  }
  EXPECT_FALSE(store::CachedFiles::holds(files.front()));
}

TEST_F(SavingTurns, LargeOnesAndTooManySmallOnesDoNotFloodThePageCache) {
  EXPECT_FALSE(store::CachedFiles::admit(disk_, files_of(GiB)));
  std::vector<std::unique_ptr<store::CachedFiles>> three;
  while (three.size() < 3) three.push_back(store::CachedFiles::admit(disk_, files_of(100 * MiB)));
  EXPECT_FALSE(three.back());
}

}  // namespace
}  // namespace harrow::schedule
