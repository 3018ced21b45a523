#include "node/care/drain.h"

#include "ledger/roster.h"
#include "node/care/testing/care.h"

namespace harrow {
namespace {

TEST_F(Care, ADeadNodeIsNotTakenForTheVoterThatHasItsAddressNow) {
  NodeProfile node = live_[1].profile;
  const NodeId dead = node.id;
  const Roster roster{.members = {{.id = {1}, .node = Address::parse(node.address)}}};
  ledger_.commit({.puts = {{kRosterKey, encode(roster)}}});
  kill(1);
  EXPECT_THAT(read_drain(ledger_, dead)->duties, testing::ElementsAre("it votes"));

  node.id = {"successor"};
  register_node(ledger_, node, ledger_.grant_lease(std::chrono::hours{1}));
  EXPECT_THAT(read_drain(ledger_, dead)->duties, testing::IsEmpty());
  EXPECT_THAT(read_drain(ledger_, node.id)->duties, testing::ElementsAre("it votes"));
}

}  // namespace
}  // namespace harrow
