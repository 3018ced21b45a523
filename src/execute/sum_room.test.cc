#include "execute/sum_room.h"

#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "execute/sum_file.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

// A product of two matrices whose common index is sliced, so that each sum is as large as the
// result. Disks are measured in those.
class SumRoom : public testing::Test {
 protected:
  SumRoom() {
    const layout::Example product = layout::chain_example(1, 64);
    plan_ = make_plan(product.network, {}, {.path = product.path, .sliced = {1}});
    file_ = sum_file_size(plan_, {0, plan_.slices});
  }

  SumDisks disks(const std::vector<int>& present, const std::vector<int>& absent = {}) const {
    SumDisks disks{.copies = 3};
    for (const int files : present) disks.room.push_back(files * file_);
    for (const int files : absent) disks.absent.push_back(files * file_);
    return disks;
  }

  std::uint64_t ranges_on(const SumDisks& disks) {
    plan_.slices_per_range = 1;
    fit_sums(plan_, 1, disks);
    return plan_.ranges();
  }

  // As the store does it: each copy goes to any disk that has room and no other copy of that file.
  bool ends_on(std::vector<int> room, std::uint64_t sums) {
    const auto store = [&] {
      std::ranges::shuffle(room, random_);
      int copies = 0;
      for (int& left : room) {
        if (left > 0 && copies < 3) --left, ++copies;
      }
      return copies == 3;
    };
    for (std::uint64_t file = 0; file < sums + 1; ++file) {
      if (!store()) return false;
    }
    return true;
  }

  Plan plan_;
  Bytes file_ = 0;
  std::mt19937 random_{0};
};

TEST_F(SumRoom, TheSumsAndResultOfAnAcceptedJobFitDisksOfAnySizes) {
  int accepted = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<int> room(5 + random_() % 4);
    for (int& files : room) files = random_() % 3 == 0 ? 1000 : random_() % 24;
    try {
      ASSERT_TRUE(ends_on(room, ranges_on(disks(room)))) << testing::PrintToString(room);
      ++accepted;
    } catch (const Refused&) {
      std::ranges::sort(room, std::greater());
      ASSERT_TRUE(room[0] < 4 || room[2] < 2) << testing::PrintToString(room);
    }
  }
  EXPECT_GT(accepted, 1900);
}

TEST_F(SumRoom, AResultThatFitsOnlyTwoDisksIsRefused) {
  EXPECT_THAT(
      [&] {
        require_room_for_result(plan_.network, disks({0, 0, 0, 99, 99}));
      },
      testing::ThrowsMessage<Refused>(testing::HasSubstr("of each of 3 disks")));
  EXPECT_NO_THROW(require_room_for_result(plan_.network, disks({0, 0, 0, 99, 99}, {1})));
}

TEST_F(SumRoom, AResultIsAcceptedIfTheSumsMustLeaveItEnoughDisks) {
  EXPECT_EQ(ranges_on(disks({1, 1, 1, 1, 1, 99})), 1u);
}

TEST_F(SumRoom, OneLargeDiskDoesNotMakeAJobsShareSmall) {
  const SumDisks uneven = disks({12, 12, 12, 12, 1000});
  ranges_on(uneven);
  EXPECT_GT(share_of_room(plan_, uneven), 0.4);
}

TEST_F(SumRoom, RangesAreChosenForTheDisksThatTwoMoreFailuresLeave) {
  const std::vector<int> five(5, 15);
  EXPECT_EQ(ranges_on(disks(five)), 8u);
  EXPECT_EQ(ranges_on(disks(five, std::vector(20, 15))), 8u);
  EXPECT_EQ(ranges_on(disks(std::vector(5, 1000))), 64u);
}

TEST_F(SumRoom, AJobThatNeedsAnAbsentDiskIsAcceptedWithTheFewestSums) {
  EXPECT_THROW(ranges_on(disks({3, 3, 3, 3, 3})), Refused);
  EXPECT_EQ(ranges_on(disks({3, 3, 3, 3, 3}, {99, 99, 99})), 1u);
}

}  // namespace
}  // namespace harrow
