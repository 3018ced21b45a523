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
      LinkProbe links(*transport, 96 * KiB);
      links.time_rounds(Seconds(0), [&] {
        if (transport->rank() == 2) std::this_thread::sleep_for(kDelay);
      });
      EXPECT_GE(Clock::now() - start, kTurnsPerRound * kDelay);
      EXPECT_GT(links.time_single_links(), 0);
    });
  }
}

TEST(LinkProbe, AMemberThatLeavesEndsTheRounds) {
  LocalGang nodes(2);
  auto transports = nodes.form();
  transports[1].reset();
  EXPECT_THROW(LinkProbe(*transports[0], 64 * KiB).time_rounds(Seconds(60)), GangBroken);
}

}  // namespace
}  // namespace harrow::survey
