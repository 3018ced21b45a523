#include "node/survey/link_probe.h"

#include <gtest/gtest.h>

#include <thread>

#include "node/survey/tunables.h"
#include "wire/testing/local_gang.h"

namespace harrow::survey {
namespace {

TEST(LinkProbe, RoundsKeepThePaceOfTheSlowestMember) {
  constexpr Seconds kDelay{0.02};
  LocalGang nodes(3);
  const auto transports = nodes.form();
  const auto start = Clock::now();
  std::vector<std::jthread> members;
  for (const auto& transport : transports) {
    members.emplace_back([&] {
      LinkProbe links(*transport, 96 * KiB, 0);
      links.time_turns(Seconds(0), [&] {
        if (transport->rank() == 2) std::this_thread::sleep_for(kDelay);
      });
      EXPECT_GE(Clock::now() - start, kTurnsAtOnce * kDelay);
      EXPECT_GT(links.time_single_links(), 0);
    });
  }
}

TEST(LinkProbe, AMembersOwnRateDoesNotWaitForOneLatePeer) {
  constexpr Rank kSize = 6;
  LocalGang nodes(kSize);
  const auto transports = nodes.form();
  std::vector<std::jthread> members;
  for (const auto& transport : transports) {
    members.emplace_back([&] {
      LinkProbe links(*transport, 96 * KiB, 0);
      const bool is_late = transport->rank() == 0;
      const Seconds turn = links.time_turns(Seconds(0), [&] {
        if (is_late) std::this_thread::sleep_for(Seconds{0.5});
      });
      if (!is_late) {
        EXPECT_GT(links.own_rate(), links.bytes_per_turn() / turn.count());
      }
    });
  }
}

TEST(LinkProbe, AllEndARoundAtTheSameTurnWhateverSizesTheyWanted) {
  for (const Bytes round_bytes : {Bytes{0}, 1 * MiB, 1024 * GiB}) {
    LocalGang nodes(3);
    const auto transports = nodes.form();
    std::array<unsigned, 3> turns{};
    std::vector<std::jthread> members;
    for (const auto& transport : transports) {
      members.emplace_back([&, rank = transport->rank()] {
        LinkProbe links(*transport, (3 - rank) * 96 * KiB, round_bytes + rank * MiB);
        links.time_turns(Seconds(0.05 * (1 + rank)), [&] { ++turns[rank]; });
        links.time_single_links();
        links.meet();
      });
    }
    members.clear();
    EXPECT_EQ(turns, (std::array{turns[0], turns[0], turns[0]})) << round_bytes;
  }
}

TEST(LinkProbe, AMemberThatLeavesEndsTheRounds) {
  LocalGang nodes(2);
  auto transports = nodes.form();
  transports[1].reset();
  EXPECT_THROW(LinkProbe(*transports[0], 64 * KiB, 0).time_turns(Seconds(60)), GangBroken);
}

TEST(LinkProbe, AllEndTheirMeetingsTogetherWhateverTimeTheyWanted) {
  LocalGang nodes(3);
  const auto transports = nodes.form();
  std::vector<std::jthread> members;
  for (const auto& transport : transports) {
    members.emplace_back([&] {
      LinkProbe links(*transport, 96 * KiB, 0);
      const Seconds wanted{transport->rank() == 1 ? 0.02 : 3600};
      EXPECT_GT(links.time_meetings(wanted), Seconds{});
      links.meet();
    });
  }
}

}  // namespace
}  // namespace harrow::survey
