#include "worker/shard_holders.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "wire/placement.h"

namespace harrow::schedule {
namespace {

// Consecutive nodes share a rack, and gangs are of consecutive nodes.
TEST(ShardHolders, NoRackGetsThreeShardsOfACaptureAndNoNodeFarMoreThanItsShare) {
  std::minstd_rand random(1);
  for (const std::size_t racks : {3, 4, 13}) {
    std::vector<Peer> nodes;
    for (std::size_t i = 0; i < 40 * racks; ++i) {
      const std::string name = std::to_string(i);
      nodes.push_back({.id = {name}, .host = name, .rack = std::to_string(i / 40)});
    }
    for (const std::ptrdiff_t size : {1, 8, 41, 81, 120, 161, 201, 520}) {
      if (size > std::ssize(nodes)) continue;
      SCOPED_TRACE(fmt::format("{} members, {} racks", size, racks));
      const std::vector<Peer> members(nodes.begin(), nodes.begin() + size);
      std::map<NodeId, int> shards;
      for (Rank rank = 0; rank < size; ++rank) {
        std::vector<Peer> sample = nodes;
        std::ranges::shuffle(sample, random);
        sample.resize(borrows_disks(members) ? 64 : 0);
        std::vector<Peer> offered = shard_holders(members, rank, 0, sample);
        offered.insert(offered.begin(), members[rank]);
        const std::vector<Peer> holders = PlacementLimit(offered).places_beside({}, offered, 8);
        ASSERT_EQ(holders.size(), std::min<std::size_t>(2 * racks, 8));
        std::map<std::string, int> in_rack;
        for (const Peer& holder : holders) {
          ASSERT_LE(++in_rack[holder.rack], 2);
          ASSERT_LE(++shards[holder.id], 16);
        }
      }
    }
  }
}

}  // namespace
}  // namespace harrow::schedule
