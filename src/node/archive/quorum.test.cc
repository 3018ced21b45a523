#include "node/archive/quorum.h"

#include <gmock/gmock.h>

#include <random>

namespace harrow::archive {
namespace {

struct Cluster {
  explicit Cluster(std::size_t size) : nodes(size) {
    for (std::size_t i = 0; i < size; ++i) {
      nodes[i].id = {std::to_string(i)};
      nodes[i].address = fmt::format("127.0.0.1:{}", 7000 + i);
      if (i < 5) voters.push_back(Address::parse(nodes[i].address));
    }
  }

  std::vector<NodeProfile> nodes;
  std::vector<Address> voters;
};

TEST(Quorum, GrowsWithTheCluster) {
  std::vector<std::size_t> copies;
  for (const std::size_t size : {5, 7, 8, 9, 10, 11, 512}) {
    const Cluster cluster(size);
    copies.push_back(quorum_for(cluster.nodes, cluster.voters).copies);
  }
  EXPECT_THAT(copies, testing::ElementsAre(0, 0, 1, 2, 2, 3, 3));
}

TEST(Quorum, CanBeMetAfterTheLossOfAnyHostOrRack) {
  std::minstd_rand random(1);
  for (int trial = 0; trial < 500; ++trial) {
    Cluster cluster(8 + random() % 8);
    for (NodeProfile& node : cluster.nodes) {
      const auto host = std::min(random() % 6, random() % 6);
      node.host = std::to_string(host);
      node.rack = trial % 2 ? "" : std::to_string(host / 2);
    }
    const Quorum quorum = quorum_for(cluster.nodes, cluster.voters);
    for (const auto place : {&NodeProfile::host, &NodeProfile::rack}) {
      for (const NodeProfile& lost : cluster.nodes) {
        std::vector<NodeId> left;
        for (const NodeProfile& node : cluster.nodes) {
          if (node.*place != lost.*place) left.push_back(node.id);
        }
        ASSERT_TRUE(left.empty() || quorum.count_among(left) >= quorum.copies) << trial;
      }
    }
  }
}

}  // namespace
}  // namespace harrow::archive
