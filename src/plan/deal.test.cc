#include "plan/deal.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace harrow {
namespace {

TEST(Deal, GivesEveryBlockToOneMemberAndNoneMoreThanItsPortion) {
  for (const Weights& weights : {Weights{1}, {5, 5, 5}, {3, 1, 3, 3}, {1, 65535, 7, 2, 900}}) {
    const Deal deal(weights);
    for (std::uint64_t blocks = 1; blocks < 200; ++blocks) {
      std::uint64_t next = 0;
      for (Rank rank = 0; rank < deal.size(); ++rank) {
        const BlockRange owned = deal.owned(rank, blocks);
        ASSERT_EQ(owned.begin, next);
        ASSERT_LE(owned.size(), deal.portion(rank).most_blocks(blocks));
        ASSERT_LE(owned.size(), deal.most_blocks(blocks));
        for (; next < owned.end; ++next) ASSERT_EQ(deal.owner(next, blocks), rank);
      }
      ASSERT_EQ(next, blocks);
    }
  }
}

TEST(Deal, DependsOnlyOnTheRatiosOfWeights) {
  for (std::uint64_t block = 0; block < 100; ++block) {
    EXPECT_EQ(Deal(Weights(7, 1000)).owner(block, 100), block * 7 / 100);
    EXPECT_EQ(Deal(Weights{2, 6, 4}).owner(block, 100), Deal(Weights{1, 3, 2}).owner(block, 100));
  }
}

TEST(Deal, RefusesAMemberWithNoWeight) {
  EXPECT_THROW(Deal(Weights{1, 0}), Corrupt);
  EXPECT_THROW(Deal(Weights{}), Corrupt);
}

}  // namespace
}  // namespace harrow
