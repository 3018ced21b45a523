#include "node/accept/pooling.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

std::vector<NodeProfile> nodes_with(std::initializer_list<Bytes> caps) {
  std::vector<NodeProfile> nodes;
  for (const Bytes cap : caps) {
    nodes.push_back({.host = "a", .memory_cap = cap * MiB, .threads = 1, .host_cores = 8});
  }
  return nodes;
}

TEST(Pooling, ALargeNodeCountsAsSeveralSmallOnesButBringsOnlyItsOwnCores) {
  const ClusterView view = view_of(nodes_with({64, 64, 64, 64, 64, 256}), kNominalRates);
  EXPECT_EQ(view.even.nodes, 6u);
  EXPECT_EQ(view.pooled.value().nodes, 5u + 4u);
  EXPECT_EQ(view.pooled->memory, 64 * MiB);
  EXPECT_EQ(view.pooled->cores, 6u);
}

TEST(Pooling, NodesOfNearlyOneSizeArePlannedForOnce) {
  EXPECT_FALSE(view_of(nodes_with({64, 64, 64}), kNominalRates).pooled);
  EXPECT_FALSE(view_of(nodes_with({64, 70, 80}), kNominalRates).pooled);
}

}  // namespace
}  // namespace harrow
