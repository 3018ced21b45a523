#include "ledger/voters/health_check.h"

#include <gtest/gtest.h>

#include "ledger/testing/deaf_port.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"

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

}  // namespace
}  // namespace harrow
