#include "schedule/allocator/voters_hosts.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

const std::set<NodeId> kVoters = {{"n0"}, {"n1"}, {"n2"}, {"n3"}, {"n4"}};

Nodes cluster(std::size_t count, std::size_t hosts) {
  Nodes nodes;
  for (std::size_t i = 0; i < count; ++i) {
    const NodeId id{fmt::format("n{}", i)};
    nodes[id] = {
        {.id = id, .host = std::to_string(i % hosts), .memory_cap = 64 * MiB, .host_cores = 8}};
  }
  return nodes;
}

Queue job_of(Rank nodes) {
  return {{JobId{"a"}, {.shape = {.min_nodes = nodes, .gang_size = nodes}}}};
}

TEST(VotersHosts, AreSparedInALargeClusterOfManyHosts) {
  EXPECT_EQ(without_voters_hosts(cluster(1000, 50), kVoters, job_of(120), {}).value().size(), 900);
}

TEST(CrowdedHosts, ComputeWithFourNodesToACore) {
  Queue queue = job_of(1);
  queue.begin()->second.demand.wanted = 1000;
  Nodes nodes = cluster(1000, 10);
  for (auto& [id, node] : nodes) node.profile.host_cores = 2;
  EXPECT_EQ(allocate(queue, {}, nodes, {}, {"n0"}, {}).at(JobId{"a"}).nodes.size(), 80);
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

TEST(VotersHosts, DoNotPassFromAJobThatGivesThemBackToOneThatWaits) {
  const Nodes nodes = cluster(1000, 50);
  Queue queue = job_of(1);
  queue[JobId{"b"}] = {.shape = {.min_nodes = 1, .gang_size = 1}, .demand = {.wanted = 1000}};
  const NodeRef kept{.id = {"n7"}}, beside_voter{.id = {"n50"}};
  const Loans before = {
      {JobId{"a"},
       {.number = 1, .coordinator = kept, .nodes = {{.node = kept}}, .recalled = {beside_voter}}}};
  const auto allocated = [&] {
    const Nodes rest = without_voters_hosts(nodes, kVoters, queue, before).value();
    return allocate(queue, before, rest, {}, {"n0"}, {});
  };
  EXPECT_TRUE(allocated().at(JobId{"a"}).nodes_out().contains(beside_voter.id));

  queue.at(JobId{"a"}).demand.loan_number = 1;
  EXPECT_GT(allocated().at(JobId{"b"}).nodes.size(), 800u);
  for (const auto& [job, loan] : allocated()) {
    EXPECT_FALSE(loan.nodes_out().contains(beside_voter.id)) << job.value;
  }
}

}  // namespace
}  // namespace harrow::schedule
