#include "node/care/placement.h"

#include <algorithm>
#include <set>

#include "store/blob_store.h"
#include "store/shards/shard_code.h"

namespace harrow {

Placement::Placement(const LiveNodes::Snapshot& live) : live_(live) {
  std::set<std::string_view> hosts;
  for (const auto& [id, node] : live) {
    if (node.profile.draining) continue;
    ++staying_;
    hosts.insert(node.profile.host);
  }
  hosts_ = hosts.size();
}

bool Placement::should_move_shards(const std::vector<NodeId>& holders) const {
  return some_can_be_relieved(holders) ||
         (hosts_ > 1 && most_on_one_host(holders) > store::kParityShards);
}

bool Placement::some_can_be_relieved(const std::vector<NodeId>& holders) const {
  return staying_ >= kBlobCopies && std::ranges::any_of(holders, [&](const NodeId& holder) {
           return live_.contains(holder) && live_.at(holder).profile.draining;
         });
}

std::size_t Placement::most_on_one_host(const std::vector<NodeId>& holders) const {
  std::map<std::string_view, std::size_t> on_host;
  std::size_t most = 0;
  for (const NodeId& holder : holders) {
    if (live_.contains(holder)) most = std::max(most, ++on_host[live_.at(holder).profile.host]);
  }
  return most;
}

}  // namespace harrow
