#include "cli/client/cluster_client.h"

#include <gtest/gtest.h>

namespace harrow {
namespace {

TEST(ClusterClient, ListsTheNodesEachMinuteHoweverPatientItIs) {
  EXPECT_EQ(node_list_period(Seconds{3600}), Seconds{60});
  EXPECT_EQ(node_list_period(Seconds{1}), Seconds{1});
}

}  // namespace
}  // namespace harrow
