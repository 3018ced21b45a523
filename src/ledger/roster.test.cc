#include "ledger/roster.h"

#include <gtest/gtest.h>

#include <map>

#include "base/codec.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

Roster five_voters(std::string_view network) {
  Roster roster;
  for (std::uint64_t i = 1; i <= 5; ++i) {
    roster.members.push_back({{i}, Address::parse(fmt::format("{}.{}:7411", network, i))});
  }
  roster.leader = roster.members[2].node;
  return roster;
}

TEST(RosterKeeper, ARosterOfFourVotersNeverGivesWayToOneOfFewerInItsEra) {
  const TemporaryFolder folder;
  RosterKeeper rosters(folder.path() / "roster");
  const Roster grown = five_voters("192.0.2");
  Roster lone{.index = 900, .members = {grown.members[0]}};
  rosters.hear(lone);
  rosters.hear(grown);
  rosters.hear(lone);
  EXPECT_EQ(rosters.get(), grown);
  MemoryLedger ledger;
  ledger.commit_or_throw({.puts = {{kRosterKey, encode(lone)}}});
  EXPECT_FALSE(rosters.refresh(ledger));
  EXPECT_EQ(rosters.get(), grown);
  ++lone.era;
  rosters.hear(lone);
  EXPECT_EQ(rosters.get(), lone);
}

TEST(OrderOfAsking, TheLeaderIsFirstInASmallClusterAndOnOneHost) {
  const Roster apart = five_voters("192.0.2"), together = five_voters("127.0.0");
  EXPECT_EQ(order_of_asking(apart, {"n"}, 100).front(), apart.leader);
  EXPECT_EQ(order_of_asking(together, {"n"}, 1000).front(), together.leader);
}

TEST(OrderOfAsking, TheFollowersShareALargeClusterAndOneThatGoesMovesOnlyItsOwn) {
  const Roster roster = five_voters("192.0.2");
  Roster fewer = roster;
  fewer.members.pop_back();
  std::map<Address, int> served;
  for (int i = 0; i < 1000; ++i) {
    const NodeId node{fmt::format("n{}", i)};
    std::vector<Address> order = order_of_asking(roster, node, 1000);
    EXPECT_EQ(order.back(), roster.leader);
    ++served[order.front()];
    std::erase(order, roster.members.back().node);
    EXPECT_EQ(order_of_asking(fewer, node, 1000), order);
  }
  EXPECT_EQ(served.size(), 4);
  for (const auto& [voter, nodes] : served) EXPECT_NEAR(nodes, 250, 60);
}

TEST(Roster, NewsOfALaterEraDoesNotVouchForTheOldLedger) {
  EXPECT_FALSE(is_present(0, 0, 0, true));
  EXPECT_FALSE(is_present(0, 1, 0, true));
  EXPECT_FALSE(is_present(0, 1, 0, false));
  EXPECT_TRUE(is_present(0, 1, 1, true));
  EXPECT_TRUE(is_present(0, 0, 0, false));
}

}  // namespace
}  // namespace harrow
