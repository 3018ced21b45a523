#include "execute/dealing/pace_dealer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace harrow {
namespace {

constexpr ShareUnits kUnits{.whole = 256 * 64, .blocks = 256};

// Eight members, which take 2 s for an exchange if they are sound and their shares are equal.
struct ModelGang {
  // Returns the exchange's time.
  double exchange(double noise = 0) {
    const BlockMap map(weights);
    std::vector<double> shares, computing, times;
    for (Rank rank = 0; rank < map.size(); ++rank) {
      shares.push_back(8.0 * map.owned(rank, kUnits.blocks).size() / kUnits.blocks);
      const double luck = 1 + std::uniform_real_distribution(-noise, noise)(random);
      computing.push_back(2 * shares.back() * slowness[rank] * luck);
      times.push_back(std::max(computing.back(), shares.back() * links[rank]));
    }
    const double all = std::ranges::max(times);
    for (Rank rank = 0; rank < map.size(); ++rank) {
      Effort& effort = efforts[rank];
      effort.flops += shares[rank];
      effort.computing += Seconds{computing[rank]};
      effort.time += Seconds{times[rank]};
      effort.working += Seconds{all};
      effort.bytes_sent += bytes_per_exchange * shares[rank];
      effort.room = {room, kUnits.whole};
    }
    if (const auto dealt = dealer.deal(efforts, weights, bytes)) {
      weights = *dealt;
      ++deals;
      dealer.dealt(weights, move_time);
      for (Rank rank = 0; rank < map.size(); ++rank)
        EXPECT_LE(BlockMap(weights).owned(rank, kUnits.whole).size(), room);
    }
    return all;
  }

  double after(int exchanges, double noise = 0) {
    while (exchanges-- > 0) exchange(noise);
    return exchange();
  }

  std::vector<double> slowness = std::vector<double>(8, 1);
  std::vector<double> links = std::vector<double>(8);  // Their seconds for an equal share.
  std::uint64_t room = 40 * 64;
  Bytes bytes = 1 * GiB;
  double bytes_per_exchange = 200e6;
  Seconds move_time{};
  Weights weights = Weights(8, 1);
  std::vector<Effort> efforts{8};
  PaceDealer dealer{kUnits, room};
  std::mt19937 random{1};
  int deals = 0;
};

TEST(PaceDealer, RelievesASlowMemberAndTakesItBackOnceItHasRecovered) {
  ModelGang gang;
  gang.slowness[3] = 2;
  EXPECT_EQ(gang.exchange(), 4);
  EXPECT_LT(gang.after(2), 2.3);
  gang.slowness[3] = 1;
  EXPECT_LT(gang.after(20), 2.15);
}

TEST(PaceDealer, UsesWhatLittleRoomThereIs) {
  ModelGang gang;
  gang.room = 33 * 64;
  gang.slowness[0] = 2;
  EXPECT_EQ(gang.after(5), 2 * 2 * 25 / 32.0);
}

TEST(PaceDealer, LeavesAGangAloneWhoseLinksSetThePace) {
  ModelGang gang;
  gang.slowness = {1, 2, 1, 2, 1, 1, 1.5, 1};
  gang.links.assign(8, 7);
  gang.after(50, 0.03);
  EXPECT_EQ(gang.deals, 0);
}

TEST(PaceDealer, CostsLittleWhereLinksAndCoresTakeAboutAsLong) {
  for (double links = 3; links < 7; links += 0.25) {
    ModelGang gang;
    gang.slowness = {1, 2, 1, 2, 1, 1, 1.5, 1};
    gang.links.assign(8, links);
    double time = 0;
    for (int exchange = 0; exchange < 100; ++exchange) time += gang.exchange();
    EXPECT_LT(time, 100 * 1.15 * std::max(links, 4.0)) << links;
  }
}

TEST(PaceDealer, RelievesAMemberWhoseLinkIsSlow) {
  ModelGang gang;
  gang.links[5] = 4;
  EXPECT_EQ(gang.exchange(), 4);
  EXPECT_LT(gang.after(10), 3);
}

TEST(PaceDealer, DoesNotChaseNoise) {
  ModelGang gang;
  gang.after(200, 0.05);
  EXPECT_EQ(gang.deals, 0);
}

TEST(PaceDealer, MovesALargeTensorOnlyOnceAsMuchTimeHasBeenLost) {
  ModelGang gang;
  gang.slowness[3] = 2;
  gang.bytes = 8 * GiB;
  gang.after(2);
  EXPECT_EQ(gang.deals, 0);
  EXPECT_LT(gang.after(30), 2.4);
}

TEST(PaceDealer, MakesNoMoveThatWouldHoldTheJobUpOnSlowLinks) {
  ModelGang gang;
  gang.slowness[3] = 2;
  gang.bytes_per_exchange = 2e6;
  gang.after(500);
  EXPECT_EQ(gang.deals, 0);
}

TEST(PaceDealer, DoesNotMakeUpForAMemberThatWasHeldUpOnce) {
  ModelGang gang;
  gang.bytes = 8 * GiB;
  gang.after(5);
  gang.slowness[3] = 2;
  gang.exchange();
  gang.slowness[3] = 1;
  gang.after(50);
  EXPECT_EQ(gang.deals, 0);
}

TEST(PaceDealer, LearnsThatItsMovesTakeFarLongerThanItsTrafficSuggests) {
  ModelGang gang;
  gang.move_time = Seconds{60};
  for (Rank slow = 0; slow < 8; ++slow) {
    gang.slowness.assign(8, 1);
    gang.slowness[slow] = 2;
    gang.after(3);
  }
  EXPECT_EQ(gang.deals, 1);
}

}  // namespace
}  // namespace harrow
