#include "node/care/placement.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

// A node's first letter is its host.
LiveNodes::Snapshot nodes(std::initializer_list<std::string> names) {
  LiveNodes::Snapshot live;
  for (const std::string& name : names) live[{name}] = {{.id = {name}, .host = name.substr(0, 1)}};
  return live;
}

TEST(Placement, NoHostKeepsThreeShardsIfThereIsAnother) {
  const std::vector<NodeId> three{{"a1"}, {"a2"}, {"a3"}}, two{{"a1"}, {"a2"}, {"b1"}};
  EXPECT_FALSE(Placement(nodes({"a1", "a2", "a3"})).should_move_shards(three));
  EXPECT_TRUE(Placement(nodes({"a1", "a2", "a3", "b1"})).should_move_shards(three));
  EXPECT_FALSE(Placement(nodes({"a1", "a2", "b1", "c1"})).should_move_shards(two));
}

TEST(Placement, ADrainingNodeKeepsItsShardOnlyIfNobodyCanTakeIt) {
  const std::vector<NodeId> holders{{"a1"}, {"a2"}, {"a3"}};
  auto live = nodes({"a1", "a2", "a3", "a4"});
  live[{"a1"}].profile.draining = true;
  EXPECT_TRUE(Placement(live).should_move_shards(holders));
  live.erase({"a4"});
  EXPECT_FALSE(Placement(live).should_move_shards(holders));
}

}  // namespace
}  // namespace harrow
