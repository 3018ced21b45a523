#include "schedule/coordinator/weights.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace harrow::schedule {
namespace {

constexpr std::uint64_t kWhole = 96 * 1000;

TEST(ChooseWeights, SoundMembersWithRoomGetEqualWeights) {
  const Rooms rooms{.whole = kWhole, .blocks = 96};
  EXPECT_EQ(choose_weights(rooms, {{kWhole / 3}, {kWhole}, {kWhole / 2}}), Weights(3, 1));
}

TEST(ChooseWeights, AMemberThreeTimesAsSlowGetsAThirdAsMuch) {
  const Rooms rooms{.whole = kWhole, .blocks = 100};
  const std::vector<MemberCapacity> capacities{{kWhole}, {kWhole}, {kWhole}, {kWhole, 3}};
  const Weights weights = choose_weights(rooms, capacities);
  EXPECT_EQ(BlockMap(weights).owned(3, 100).size(), 10u);
  EXPECT_EQ(time_for_blocks(rooms, capacities, weights), 30);
}

TEST(ChooseWeights, NoMemberGetsMoreThanItsRoomAndNoOtherWeightsEndSooner) {
  std::mt19937_64 random(1);
  const Rooms rooms{.whole = kWhole, .blocks = 96};
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<MemberCapacity> capacities;
    Weights by_room;
    while (std::reduce(by_room.begin(), by_room.end()) < kWhole || random() % 4 > 0) {
      by_room.push_back(1000 * (1 + random() % 40));
      capacities.push_back({by_room.back(), random() % 3 > 0 ? 1 : 1 + random() % 100 / 10.0});
    }
    const Weights weights = choose_weights(rooms, capacities);
    for (Rank rank = 0; rank < capacities.size(); ++rank) {
      const BlockShare block_share = BlockMap(weights).block_share(rank);
      ASSERT_LE(block_share.weight * kWhole, capacities[rank].room * block_share.total);
    }
    ASSERT_LE(time_for_blocks(rooms, capacities, weights),
              time_for_blocks(rooms, capacities, by_room) + 1e-6);
  }
}

}  // namespace
}  // namespace harrow::schedule
