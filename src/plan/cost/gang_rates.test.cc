#include "plan/cost/gang_rates.h"

#include <gtest/gtest.h>

#include <random>

#include "plan/geometry.h"

namespace harrow {
namespace {

double count_share_sent(const Modes& from, const Modes& to, Rank gang_size) {
  const Modes all = followed_by(from, without(to, from));
  const Projection source(all, from), target(all, to);
  const BlockMap block_map(gang_size);
  double moved = 0;
  for (std::uint64_t piece = 0; piece < volume(all); ++piece) {
    moved +=
        block_map.owner(source(piece), volume(from)) != block_map.owner(target(piece), volume(to));
  }
  return moved / volume(all);
}

TEST(GangRates, TheShareSentIsCloseToTheCountedOne) {
  std::mt19937 random(1);
  auto new_mode = [&, id = 0u]() mutable { return Mode{id++, random() % 4 == 0 ? 3u : 2u}; };
  constexpr int kTrials = 300;
  double total_error = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    Modes from(8);
    for (Mode& mode : from) mode = new_mode();
    Modes to = from;
    for (int changes = 1 + random() % 4; changes > 0; --changes) {
      to[random() % to.size()] = new_mode();
    }
    const Rank gang_size = 2 + random() % 40;
    total_error +=
        std::abs(share_sent(from, to, gang_size) - count_share_sent(from, to, gang_size));
  }
  EXPECT_LT(total_error / kTrials, 0.05);
}

TEST(GangRates, TheLastModesOfAnAlignedGangMoveNothing) {
  const Modes from{{0, 2}, {1, 2}, {2, 2}}, to{{0, 2}, {1, 2}, {3, 5}};
  EXPECT_EQ(share_sent(from, to, 4), 0);
  EXPECT_GT(share_sent(from, to, 3), 0);
}

TEST(GangRates, WhereMembersAreSlowToMeetAWideGangExchangesMoreSlowlyThanANarrowOne) {
  const Modes from{{0, 16}, {1, 16}}, to{{2, 16}, {1, 16}};
  const auto exchange = [&](double messages, Rank gang_size) {
    ClusterProfile profile{.nodes = 512};
    profile.rates.network_bytes_per_node = 100e6;
    profile.rates.network_messages_per_node = messages;
    return GangRates(profile, ElementType::kComplex128, gang_size).exchange(from, to, 0x1p22);
  };
  EXPECT_GT(exchange(2e3, 256), 2 * exchange(2e3, 32));
  EXPECT_LT(exchange(1e6, 256), exchange(1e6, 32) / 2);
  EXPECT_EQ(exchange(2e3, 1), exchange(0, 1));
}

}  // namespace
}  // namespace harrow
