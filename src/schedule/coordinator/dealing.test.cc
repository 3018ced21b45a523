#include "schedule/coordinator/dealing.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace harrow::schedule {
namespace {

constexpr std::uint64_t kWhole = 96 * 1000;

TEST(Dealing, SoundMembersWithRoomAreDealtEvenly) {
  const Rooms rooms{.whole = kWhole, .blocks = 96};
  EXPECT_EQ(choose_weights(rooms, {{kWhole / 3}, {kWhole}, {kWhole / 2}}), Weights(3, 1));
}

TEST(Dealing, AMemberThreeTimesAsSlowGetsAThirdAsMuch) {
  const Rooms rooms{.whole = kWhole, .blocks = 100};
  const std::vector<Hand> hands{{kWhole}, {kWhole}, {kWhole}, {kWhole, 3}};
  const Weights weights = choose_weights(rooms, hands);
  EXPECT_EQ(Deal(weights).owned(3, 100).size(), 10u);
  EXPECT_EQ(time_for_blocks(rooms, hands, weights), 30);
}

TEST(Dealing, NoMemberGetsMoreThanItsRoomAndNoOtherDealEndsSooner) {
  std::mt19937_64 random(1);
  const Rooms rooms{.whole = kWhole, .blocks = 96};
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<Hand> hands;
    Weights by_room;
    while (std::reduce(by_room.begin(), by_room.end()) < kWhole || random() % 4 > 0) {
      by_room.push_back(1000 * (1 + random() % 40));
      hands.push_back({by_room.back(), random() % 3 > 0 ? 1 : 1 + random() % 100 / 10.0});
    }
    const Weights weights = choose_weights(rooms, hands);
    for (Rank rank = 0; rank < hands.size(); ++rank) {
      const Portion portion = Deal(weights).portion(rank);
      ASSERT_LE(portion.weight * kWhole, hands[rank].room * portion.total);
    }
    ASSERT_LE(time_for_blocks(rooms, hands, weights),
              time_for_blocks(rooms, hands, by_room) + 1e-6);
  }
}

}  // namespace
}  // namespace harrow::schedule
