#include "node/accept/profile.h"

#include <algorithm>
#include <map>

#include "node/config.h"
#include "node/tunables.h"
#include "store/roll_call.h"

namespace harrow {
namespace {

void keep_roomiest(std::vector<NodeProfile>& nodes) {
  std::ranges::sort(nodes, std::greater(), &NodeProfile::memory_cap);
  const auto room = [&](std::size_t count) { return count * nodes[count - 1].memory_cap; };
  std::size_t best = 1;
  for (std::size_t count = 2; count <= nodes.size(); ++count) {
    if (room(count) >= room(best)) best = count;
  }
  nodes.resize(best);
}

unsigned count_cores(const std::vector<NodeProfile>& nodes) {
  std::map<std::string_view, unsigned> by_host;
  for (const NodeProfile& node : nodes) {
    unsigned& cores = by_host[node.host];
    cores = std::min(cores + node.threads, std::max(cores, node.host_cores));
  }
  unsigned total = 0;
  for (const auto& [host, cores] : by_host) total += cores;
  return total;
}

}  // namespace

ClusterProfile profile_of(std::vector<NodeProfile> nodes, const Rates& rates) {
  keep_roomiest(nodes);
  const Bytes memory = nodes.back().memory_cap;
  std::ranges::sort(nodes, {}, &NodeProfile::threads);
  return {.nodes = static_cast<Rank>(nodes.size()),
          .memory = memory,
          .threads = nodes[nodes.size() / 2].threads,
          .cores = count_cores(nodes),
          .rates = rates};
}

double expected_share(std::size_t jobs) {
  return jobs >= kManyJobs ? kShareAmongMany : jobs >= kSeveralJobs ? kShareAmongSeveral : 1;
}

void require_settled(HttpClient& client, std::size_t live, const std::vector<Peer>& unlisted) {
  const auto matter = [&](std::size_t more) {
    return live < kLeastNodes ? live + more >= kLeastNodes : more > live;
  };
  if (!matter(unlisted.size())) return;
  // A sample will do, unless it would have the job refused for good.
  std::size_t asked = 0, present = 0, dead = 0;
  do {
    const auto first = unlisted.begin() + asked;
    asked = std::min(unlisted.size(), asked + kRollCallSize);
    const RollCall roll = call_roll(client, {first, unlisted.begin() + asked});
    present += roll.present.size();
    dead += roll.dead.size();
  } while (live < kLeastNodes && asked < unlisted.size() && !matter(asked - dead));
  const std::size_t returning = unlisted.size() * present / asked;
  if (matter(returning)) {
    throw Unavailable("{} nodes are live, and {} are joining again; try again shortly", live,
                      returning);
  }
  // Whatever cost them their leases may also keep them from answering within a second.
  if (live < kLeastNodes && matter(asked - dead)) {
    throw Unavailable(
        "a job must survive two failures, which takes {} live nodes, but there are {}, and others "
        "are silent; try again shortly",
        kLeastNodes, live);
  }
}

}  // namespace harrow
