#include "ledger/nodes/census.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "ledger/memory_ledger.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

class ManyNodes : public testing::Test {
 protected:
  ManyNodes() {
    for (unsigned i = 0; i < 300; ++i) {
      const NodeProfile profile{.id = {fmt::format("n{:03}", i)}, .host = std::to_string(i / 100)};
      nodes_.push_back(register_node(ledger_, profile, ledger_.grant_lease(kLeaseLifetime)));
    }
  }

  MemoryLedger ledger_;
  std::vector<LiveNode> nodes_;
};

TEST_F(ManyNodes, TheCensusNamesOnlyTheAbsentAndTheDrainingAndIsNotUsedOnceANodeHasLeft) {
  evict(ledger_, nodes_[1]);
  mark_as_draining(ledger_, nodes_[2].profile.id);
  publish_census(ledger_, nodes_[0]);
  const auto named = [](const NodeStatus& node) { return !node.profile.id.value.empty(); };
  EXPECT_EQ(read_census(ledger_).size(), 300u);
  EXPECT_EQ(std::ranges::count_if(read_census(ledger_), named), 2);

  evict(ledger_, nodes_[3]);
  EXPECT_EQ(std::ranges::count(read_census(ledger_), true, &NodeStatus::alive), 298);
}

TEST_F(ManyNodes, TheCensusFollowsTheDrainsOfAbsentNodesAndEveryUndoAtOnce) {
  for (unsigned i = 1; i <= 200; ++i) mark_as_draining(ledger_, nodes_[i].profile.id);
  for (unsigned i = 2; i <= 201; ++i) evict(ledger_, nodes_[i]);
  publish_census(ledger_, nodes_[0]);
  const auto drained = [&] {
    return std::ranges::count_if(read_census(ledger_),
                                 [](const NodeStatus& node) { return node.profile.draining; });
  };
  mark_as_draining(ledger_, nodes_[201].profile.id);
  EXPECT_EQ(drained(), 201);
  for (unsigned i = 1; i <= 201; ++i) mark_as_staying(ledger_, nodes_[i].profile.id);
  EXPECT_EQ(drained(), 0);
}

TEST_F(ManyNodes, ASampleIsFullHasNoNodeTwiceAndSpansTheHosts) {
  for (int draw = 0; draw < 50; ++draw) {
    std::set<std::string> ids, hosts;
    for (const NodeProfile& node : sample_live_nodes(ledger_)) {
      ids.insert(node.id.value);
      hosts.insert(node.host);
    }
    EXPECT_EQ(ids.size(), kSampledNodes);
    EXPECT_EQ(hosts.size(), 3u);
  }
}

TEST_F(ManyNodes, ADrainKeepsTheIncarnationAndOutlastsIt) {
  const NodeProfile& profile = nodes_[0].profile;
  mark_as_draining(ledger_, profile.id);
  EXPECT_TRUE(ledger_.commit({.conditions = {still_live(nodes_[0])}}).committed());
  EXPECT_TRUE(
      register_node(ledger_, profile, ledger_.grant_lease(kLeaseLifetime)).profile.draining);
}

}  // namespace
}  // namespace harrow
