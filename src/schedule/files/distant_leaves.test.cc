#include "schedule/files/distant_leaves.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/error.h"
#include "execute/leaf_share.h"

namespace harrow::schedule {
namespace {

class DistantLeavesTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kElements = 1 << 20;

  DistantLeavesTest() {
    std::vector<Complex> values(kElements);
    std::iota(values.begin(), values.end(), 0.0);
    LeafWriter writer(held_);
    writer.append(values);
    writer.end_tensor();
    writer.finish();
  }

  // Reads an eighth of the file, twice.
  void read_part(Bytes disk_budget = GiB) {
    Disk disk(folder_.path() / "disk", disk_budget);
    const File file = File::open(held_.path);
    LeafFile distant("distant", held_.identity);
    distant.source = std::make_shared<DistantLeaves>(
        disk, file.size(),
        [&](Bytes offset, std::span<std::byte> into) {
          file.read(offset, into);
          fetched_ += into.size();
          if (fault_ && fetched_ > fault_after_) fault_(into);
        },
        [&] {
          ++whole_copies_;
          return held_.path;
        });
    LeafReader reader(distant);
    for (int pass = 0; pass < 2; ++pass) {
      for (std::uint64_t element = kElements / 8; element < kElements / 4;) {
        for (const Complex value : reader.read(0, element)) ASSERT_EQ(value.real(), element++);
      }
    }
  }

  TemporaryFolder folder_;
  LeafFile held_ = LeafFile::fresh(folder_.path() / "leaves");
  std::function<void(std::span<std::byte>)> fault_;
  Bytes fault_after_ = 0, fetched_ = 0;
  int whole_copies_ = 0;
};

TEST_F(DistantLeavesTest, FetchesOnlyWhatIsReadAndThatOnce) {
  read_part();
  EXPECT_LE(fetched_, kElements / 8 * sizeof(double) + 4 * kLeafChunkBytes);
  EXPECT_EQ(whole_copies_, 0);
}

TEST_F(DistantLeavesTest, NeedsNoRoomOnTheDisk) {
  read_part(MiB);
  EXPECT_EQ(whole_copies_, 0);
}

TEST_F(DistantLeavesTest, TakesOneWholeCopyAfterDamageOrSilence) {
  const decltype(fault_) faults[] = {[](auto bytes) { std::ranges::fill(bytes, std::byte{1}); },
                                     [](auto) { throw Unavailable("no holder answers"); }};
  for (const auto& fault : faults) {
    for (const Bytes after : {Bytes{0}, 5 * kLeafChunkBytes}) {
      fault_ = fault;
      fault_after_ = fetched_ + after;
      read_part();
      EXPECT_EQ(std::exchange(whole_copies_, 0), 1);
    }
  }
}

}  // namespace
}  // namespace harrow::schedule
