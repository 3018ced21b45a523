// What membership costs: ledger_membership_perf NODES [SPINNING_THREADS]
// Starts the nodes, then reports their processor time and memory, and any lease that was lost,
// while this program keeps so many threads busy.
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "ledger/nodes/membership.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/test_cluster.h"

namespace harrow {
namespace {

constexpr Seconds kWindow{40};

double processor_seconds(const std::vector<pid_t>& processes) {
  constexpr int kFieldsBeforeTimes = 13;
  double ticks = 0;
  for (const pid_t pid : processes) {
    std::ifstream stat(fmt::format("/proc/{}/stat", pid));
    std::string skipped;
    for (int i = 0; i < kFieldsBeforeTimes; ++i) stat >> skipped;
    double user = 0, system = 0;
    stat >> user >> system;
    ticks += user + system;
  }
  return ticks / sysconf(_SC_CLK_TCK);
}

std::string largest_memory(const std::vector<pid_t>& processes) {
  Bytes largest = 0;
  for (const pid_t pid : processes) {
    std::ifstream status(fmt::format("/proc/{}/status", pid));
    for (std::string word; status >> word;) {
      if (Bytes size = 0; word == "RssAnon:" && status >> size) largest = std::max(largest, size);
    }
  }
  return format_bytes(largest * KiB);
}

void measure(std::size_t count, int spinners) {
  TestCluster cluster(std::vector<std::string>(count, "host"));
  const auto began = Clock::now();
  cluster.start(cluster.all());
  std::vector<LiveNode> before;
  HARROW_CHECK(
      eventually([&] { return (before = read_live_nodes(cluster.ledger())).size() == count; }));
  fmt::print("{} nodes registered in {:.1f} s\n", count, Seconds(Clock::now() - began).count());

  std::this_thread::sleep_for(Seconds(5));
  std::vector<pid_t> nodes, members;
  for (const NodeStatus& node : read_all_nodes(cluster.ledger())) {
    nodes.push_back(node.profile.pid);
    if (node.voter) members.push_back(node.etcd_pid);
  }
  const double nodes_before = processor_seconds(nodes);
  const double members_before = processor_seconds(members);
  std::vector<std::jthread> load;
  for (int i = 0; i < spinners; ++i) {
    load.emplace_back([end = Clock::now() + kWindow] {
      while (Clock::now() < end) {
      }
    });
  }
  std::this_thread::sleep_for(kWindow);
  fmt::print("nodes: {:.2f} cores, at most {} each\n",
             (processor_seconds(nodes) - nodes_before) / kWindow.count(), largest_memory(nodes));
  fmt::print("{} etcd members: {:.2f} cores, at most {} each\n", members.size(),
             (processor_seconds(members) - members_before) / kWindow.count(),
             largest_memory(members));
  const std::vector<LiveNode> after = read_live_nodes(cluster.ledger());
  fmt::print("leases lost: {}\n", std::ranges::count_if(before, [&](const LiveNode& node) {
               return std::ranges::count(after, node) == 0;
             }));
}

}  // namespace
}  // namespace harrow

int main(int count, char** words) {
  harrow::measure(count > 1 ? std::stoul(words[1]) : 100, count > 2 ? std::stoi(words[2]) : 0);
}
