#include "node/accept/profile.h"

#include <gtest/gtest.h>

#include "store/testing/local_stores.h"

namespace harrow {
namespace {

NodeProfile node(const std::string& host, Bytes cap) {
  return {.host = host, .memory_cap = cap, .threads = 2, .host_cores = 8};
}

TEST(Profile, NodesOfOneHostShareItsCores) {
  std::vector nodes(10, node("crowded", 64 * MiB));
  nodes.push_back(node("alone", 64 * MiB));
  const ClusterProfile profile = profile_of(nodes);
  EXPECT_EQ(profile.nodes, 11u);
  EXPECT_EQ(profile.threads, 2u);
  EXPECT_EQ(profile.cores, 8u + 2u);
}

TEST(Profile, OneSmallNodeDoesNotShrinkTheOthers) {
  std::vector nodes(6, node("a", 1 * GiB));
  nodes.push_back(node("a", 64 * MiB));
  EXPECT_EQ(profile_of(nodes).nodes, 6u);
  EXPECT_EQ(profile_of(nodes).memory, 1 * GiB);
}

TEST(Profile, OneLargeNodeDoesNotHideTheOthers) {
  std::vector nodes(6, node("a", 64 * MiB));
  nodes.push_back(node("a", 256 * MiB));
  EXPECT_EQ(profile_of(nodes).nodes, 7u);
  EXPECT_EQ(profile_of(nodes).memory, 64 * MiB);
}

TEST(Profile, NodesThatHaveOnlyLostTheirLeasesAreAwaitedButDeadOnesAreNot) {
  LocalStores unlisted(6);
  HttpClient& client = unlisted[0].client;
  EXPECT_THROW(require_settled(client, 1, unlisted.peers()), Unavailable);
  EXPECT_THROW(require_settled(client, 5, unlisted.peers()), Unavailable);
  EXPECT_NO_THROW(require_settled(client, 20, unlisted.peers()));
  for (const int dead : {1, 2, 3}) unlisted[dead].kill();
  EXPECT_NO_THROW(require_settled(client, 1, unlisted.peers()));
  EXPECT_NO_THROW(require_settled(client, 5, unlisted.peers()));
}

TEST(Profile, SilentNodesAreNoReasonToRefuseAJobForGood) {
  LocalStores unlisted(5);
  for (const int silent : {0, 1, 2, 3, 4}) unlisted[silent].pause();
  EXPECT_THROW(require_settled(unlisted[0].client, 1, unlisted.peers()), Unavailable);
  EXPECT_NO_THROW(require_settled(unlisted[0].client, 5, unlisted.peers()));
}

TEST(Profile, NorIfManyRetiredOnesComeBeforeThem) {
  LocalStores nodes(2);
  nodes[0].kill();
  std::vector<Peer> unlisted(100, nodes.peers()[0]);
  EXPECT_NO_THROW(require_settled(nodes[1].client, 4, unlisted));
  unlisted.push_back(nodes.peers()[1]);
  EXPECT_THROW(require_settled(nodes[1].client, 4, unlisted), Unavailable);
}

}  // namespace
}  // namespace harrow
