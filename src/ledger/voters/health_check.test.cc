#include "ledger/voters/health_check.h"

#include <gtest/gtest.h>

#include "ledger/etcd/member_client.h"
#include "ledger/testing/deaf_port.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"
#include "ledger/voters/local_member.h"

namespace harrow {
namespace {

TEST(HealthCheckTest, SilentMembersAreWaitedForTogether) {
  const std::vector<Address> nodes = random_loopback_addresses(2);
  DeafPort first(etcd_addresses(nodes[0])[0]), second(etcd_addresses(nodes[1])[0]);
  Gateway gateway(ledger_credentials("test", nodes[0].ip));
  HealthCheck check(gateway, std::nullopt);
  const std::jthread manager([&](std::stop_token stop) {
    while (!stop.stop_requested()) check.examine({{{1}, nodes[0]}, {{2}, nodes[1]}});
  });
  EXPECT_TRUE(eventually(
      [&] { return first.is_waited_for() && second.is_waited_for() && first.is_waited_for(); }));
}

// See Z62.
TEST(HealthCheckTest, ALostMemberThatAnswersWithoutALeaderCountsAsSilent) {
  const TemporaryFolder folder;
  const std::vector<Address> nodes = random_loopback_addresses(2);
  Gateway gateway(ledger_credentials("test", nodes[0].ip));
  RosterKeeper rosters(folder.path() / "roster");
  LocalMember first({folder.path() / "first", nodes[0]}, gateway, rosters);
  Gateway seconds_gateway(ledger_credentials("test", nodes[1].ip));
  LocalMember second({folder.path() / "second", nodes[1]}, seconds_gateway, rosters);
  const Members founders{{.node = nodes[0]}, {.node = nodes[1], .tag = 1}};
  for (LocalMember* member : {&first, &second})
    member->start({member->report().ballot, EtcdLaunch::Mode::kFound, 0, founders});
  ASSERT_TRUE(eventually([&] { return first.observe().has_value(); }));

  second.freeze(Ballot{1});
  std::optional<MemberStatus> status;
  ASSERT_TRUE(eventually([&] {
    status = MemberClient(gateway, nodes[0]).probe().status;
    return status && !status->has_leader();
  }));
  HealthCheck check(gateway, std::nullopt);
  MemberView view;
  ASSERT_TRUE(eventually([&] {
    view = check.examine({{status->id, nodes[0]}}).front();
    return view.health == Health::kLost;
  }));
  EXPECT_TRUE(view.silent);
}

}  // namespace
}  // namespace harrow
