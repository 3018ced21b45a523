#include "plan/block_map.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace harrow {
namespace {

TEST(BlockMap, GivesEveryBlockToOneMemberAndNoneMoreThanItsShare) {
  for (const Weights& weights : {Weights{1}, {5, 5, 5}, {3, 1, 3, 3}, {1, 65535, 7, 2, 900}}) {
    const BlockMap block_map(weights);
    for (std::uint64_t blocks = 1; blocks < 200; ++blocks) {
      std::uint64_t next = 0;
      for (Rank rank = 0; rank < block_map.size(); ++rank) {
        const BlockRange owned = block_map.owned(rank, blocks);
        ASSERT_EQ(owned.begin, next);
        ASSERT_LE(owned.size(), block_map.block_share(rank).most_blocks(blocks));
        ASSERT_LE(owned.size(), block_map.most_blocks(blocks));
        for (; next < owned.end; ++next) ASSERT_EQ(block_map.owner(next, blocks), rank);
      }
      ASSERT_EQ(next, blocks);
    }
  }
}

TEST(BlockMap, DependsOnlyOnTheRatiosOfWeights) {
  for (std::uint64_t block = 0; block < 100; ++block) {
    EXPECT_EQ(BlockMap(Weights(7, 1000)).owner(block, 100), block * 7 / 100);
    EXPECT_EQ(BlockMap(Weights{2, 6, 4}).owner(block, 100),
              BlockMap(Weights{1, 3, 2}).owner(block, 100));
  }
}

TEST(BlockMap, RefusesAMemberWithNoWeight) {
  EXPECT_THROW(BlockMap(Weights{1, 0}), Corrupt);
  EXPECT_THROW(BlockMap(Weights{}), Corrupt);
}

}  // namespace
}  // namespace harrow
