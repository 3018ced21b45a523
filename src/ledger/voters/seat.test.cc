#include "ledger/voters/seat.h"

#include <gmock/gmock.h>

#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"

namespace harrow {
namespace {

using Mode = EtcdLaunch::Mode;

TEST(Seat, StartsOnlyOnItsLatestBallotAndNeverByItself) {
  const TemporaryFolder folder;
  const Address node = random_loopback_addresses(1)[0];
  Gateway gateway(ledger_credentials("test", node.ip));
  RosterKeeper rosters(folder.path() / "roster");
  const SeatConfig config{folder.path() / "member", node};
  std::optional<Seat> seat(std::in_place, config, gateway, rosters);

  const StartMember found{seat->report().ballot, Mode::kFound, 0, {{.node = node}}};
  seat->start(found);
  ASSERT_TRUE(eventually([&] { return seat->observe().has_value(); }));
  EXPECT_THROW(seat->start(found), Unavailable);

  seat->freeze(Ballot{1});
  seat->freeze(Ballot{2});
  EXPECT_THROW(seat->start({Ballot{1}, Mode::kResume}), Unavailable);
  seat->vacate(Ballot{1});

  seat.emplace(config, gateway, rosters);
  EXPECT_THROW(seat->start({Ballot{2}, Mode::kResume}), Unavailable);
  EXPECT_EQ(seat->report().state, Report::State::kStopped);
  EXPECT_TRUE(seat->report().log);
}

}  // namespace
}  // namespace harrow
