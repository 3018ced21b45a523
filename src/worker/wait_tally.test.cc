#include "worker/wait_tally.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

TEST(WaitTally, PutsAWaitDownToThePeersWhoseMessagesAreMissing) {
  WaitTally tally(4);
  tally.sending(1, 10);
  tally.receiving(2, 11);
  tally.receiving(3, 12);
  tally.waited(Seconds(2));
  tally.completed({11});
  tally.waited(Seconds(2));
  EXPECT_EQ(tally.summary(),
            (Waits{.seconds = 4, .peers = 1.5, .mostly_for = 3, .seconds_for_it = 3}));
}

TEST(WaitTally, WithNothingToReceiveItWaitsForThoseThatItSendsTo) {
  WaitTally tally(3);
  tally.sending(2, 0);
  tally.waited(Seconds(1));
  EXPECT_EQ(tally.summary().mostly_for, 2u);
}

}  // namespace
}  // namespace harrow::schedule
