#include "wire/pacing/send_windows.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

// A member that always has something for its first `busy` links, behind one bottleneck.
struct Sender {
  Sender(std::size_t links, std::size_t busy, Seconds round_trip)
      : windows(links, kAmpleLinkBuffer), totals(links, {0, round_trip, round_trip}), busy(busy) {}

  double in_flight() const {
    double bytes = 0;
    for (std::size_t link = 0; link < busy; ++link) bytes += windows.of(link);
    return bytes;
  }

  // Returns the rate at the end.
  double send_for(Seconds time, double capacity) {
    double rate = 0;
    for (; time > Seconds{0}; time -= kSendWindowPeriod) {
      rate = std::min(capacity, in_flight() / totals[0].least_round_trip.count());
      for (std::size_t link = 0; link < busy; ++link) {
        totals[link].round_trip = Seconds{in_flight() / rate};
        totals[link].busy += kSendWindowPeriod;
        totals[link].bytes += rate * kSendWindowPeriod.count() * windows.of(link) / in_flight();
      }
      windows.update(totals, kSendWindowPeriod);
    }
    return rate;
  }

  SendWindows windows;
  std::vector<Delivery> totals;
  std::size_t busy;
};

TEST(SendWindows, FillALinkOfAnySpeedWithinASecondAndKeepItsQueueShort) {
  for (const double capacity : {50e6, 600e6, 12.5e9}) {
    for (const std::size_t busy : {1, 3, 23}) {
      Sender sender(23, busy, Seconds{0.0002});
      EXPECT_EQ(sender.send_for(Seconds{1}, capacity), capacity) << busy;
      EXPECT_LT(sender.in_flight() / capacity, 0.1) << busy;
    }
  }
}

TEST(SendWindows, ShrinkWhenTheLinkBecomesSlower) {
  Sender sender(23, 23, Seconds{0.002});
  sender.send_for(Seconds{5}, 600e6);
  EXPECT_EQ(sender.send_for(kSendWindowPeriod, 50e6), 50e6);
  EXPECT_LT(sender.in_flight() / 50e6, 0.1);
}

TEST(SendWindows, ShrinkWhenAQueueThatIsTooShortToShowOverflows) {
  Sender sender(23, 23, Seconds{0.002});
  sender.send_for(Seconds{5}, 600e6);
  for (Delivery& link : sender.totals) {
    link.bytes += 50e6 / 23;
    link.round_trip = Seconds{0.003};
    link.packets_lost = 1;
    link.busy += Seconds{1};
  }
  sender.windows.update(sender.totals, Seconds{1});
  EXPECT_LT(sender.in_flight() / 50e6, 0.1);
}

TEST(SendWindows, FillALinkWhoseRoundTripIsLongerThanTheTimeInFlight) {
  Sender sender(23, 23, 4 * kTimeInFlight);
  EXPECT_EQ(sender.send_for(Seconds{3}, 100e6), 100e6);
}

TEST(SendWindows, KeepTheirSizeWhenAnExchangeEndsEarlyInAPeriodThatLostAPacket) {
  Sender sender(23, 23, Seconds{0.002});
  sender.send_for(Seconds{5}, 600e6);
  const double before = sender.in_flight();
  for (Delivery& link : sender.totals) {
    link.bytes += 600e6 / 23 * kSendWindowPeriod.count() / 10;
    link.busy += kSendWindowPeriod / 10;
    link.packets_lost = 1;
  }
  sender.windows.update(sender.totals, kSendWindowPeriod);
  EXPECT_NEAR(sender.in_flight(), before, 0.01 * before);
}

TEST(SendWindows, StayOpenWhileThereIsNothingToSend) {
  Sender sender(23, 23, Seconds{0.002});
  sender.send_for(Seconds{1}, 5e9);
  sender.windows.update(sender.totals, Seconds{600});
  EXPECT_EQ(sender.send_for(kSendWindowPeriod, 5e9), 5e9);
}

}  // namespace
}  // namespace harrow::wire
