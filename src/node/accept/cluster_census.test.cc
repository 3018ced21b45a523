#include "node/accept/cluster_census.h"

#include <gmock/gmock.h>

namespace harrow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A letter for each node: live, absent, drained, or retired (drained and stopped). The first has a
// disk of 1 byte, the second one of 2, and so on.
SumDisks disks_of(std::string_view states) {
  std::vector<NodeStatus> nodes;
  for (const char state : states) {
    NodeStatus& node = nodes.emplace_back();
    node.profile.disk_size = nodes.size();
    node.profile.draining = state == 'd' || state == 'r';
    node.alive = state == 'l' || state == 'd';
  }
  return DiskSizes(nodes).for_sums(0);
}

TEST(DiskSizes, DrainedDisksDoNotCountThoughFewerThanFiveNodesStay) {
  const SumDisks disks = disks_of("alldlldr");
  EXPECT_THAT(disks.room, ElementsAre(2, 3, 5, 6));
  EXPECT_THAT(disks.absent, ElementsAre(1));
}

TEST(DiskSizes, ARefusalNamesTheDrainIfThereIsOne) {
  EXPECT_THAT(disks_of("llllldd").remedy, HasSubstr("2 drained nodes"));
  EXPECT_THAT(disks_of("llllla").remedy, testing::Not(HasSubstr("drain")));
}

TEST(DiskSizes, ThereAreAlwaysEnoughForTheCopiesOfAFile) {
  EXPECT_THAT(disks_of("dddllaaa").room, ElementsAre(4, 5, 6));
  EXPECT_EQ(disks_of("ddddl").room.size(), 3u);
}

TEST(BlobCapacity, CountsEachDiskAsItIsWhicheverNodesAreAway) {
  std::vector<NodeStatus> nodes;
  for (const Bytes room : {3000, 3000, 3000, 3000, 100, 100, 100}) {
    NodeStatus& node = nodes.emplace_back();
    node.profile.disk_room = {.own = room, .file_system = room, .device = nodes.size()};
    node.alive = nodes.size() > 1;
  }
  EXPECT_EQ(blob_capacity_of(nodes), 4100u);
  nodes[1].profile.draining = nodes[2].profile.draining = true;
  EXPECT_EQ(blob_capacity_of(nodes), 166u)
      << "copies go to the small disks as often as to the two large";
}

}  // namespace
}  // namespace harrow
