#include "schedule/allocator/voters_hosts.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

const std::set<NodeId> kVoters = {{"n0"}, {"n1"}, {"n2"}, {"n3"}, {"n4"}};

Nodes cluster(std::size_t count, std::size_t hosts) {
  Nodes nodes;
  for (std::size_t i = 0; i < count; ++i) {
    const NodeId id{fmt::format("n{}", i)};
    nodes[id] = {{.id = id, .host = std::to_string(i % hosts), .memory_cap = 64 * MiB}};
  }
  return nodes;
}

Queue job_of(Rank nodes) {
  return {{JobId{"a"}, {.shape = {.min_nodes = nodes, .gang_size = nodes}}}};
}

TEST(VotersHosts, AreSparedInALargeClusterOfManyHosts) {
  EXPECT_EQ(without_voters_hosts(cluster(1000, 50), kVoters, job_of(120), {}).value().size(), 900);
}

TEST(VotersHosts, WorkWhereNodesOrHostsAreFew) {
  EXPECT_FALSE(without_voters_hosts(cluster(100, 50), kVoters, job_of(4), {}));
  EXPECT_FALSE(without_voters_hosts(cluster(1000, 1), kVoters, job_of(4), {}));
  EXPECT_FALSE(without_voters_hosts(cluster(1000, 16), kVoters, job_of(4), {}));
}

TEST(VotersHosts, WorkWhileAJobMayNeedThem) {
  EXPECT_FALSE(without_voters_hosts(cluster(1000, 50), kVoters, job_of(890), {}));
}

TEST(VotersHosts, KeepTheNodesThatAreAlreadyLent) {
  const Loans loans = {{JobId{"a"}, {.nodes = {{.node = {.id = {"n50"}}}}}}};
  const Nodes rest = without_voters_hosts(cluster(1000, 50), kVoters, job_of(4), loans).value();
  EXPECT_TRUE(rest.contains({"n50"}));
  EXPECT_FALSE(rest.contains({"n100"}));
}

TEST(VotersHosts, DoNotPassFromAnEndedJobToTheNext) {
  const Loans loans = {{JobId{"ended"}, {.nodes = {{.node = {.id = {"n50"}}}}}}};
  const Nodes rest = without_voters_hosts(cluster(1000, 50), kVoters, job_of(4), loans).value();
  EXPECT_FALSE(rest.contains({"n50"}));
}

}  // namespace
}  // namespace harrow::schedule
