#include "ledger/membership.h"

#include <map>

#include "ledger/node_keys.h"

namespace harrow {

std::optional<LiveNode> find_live_node(Ledger& ledger, const NodeId& id) {
  const auto entry = ledger.get(kLivePrefix + id.value);
  return entry ? std::optional(live_node_of(*entry)) : std::nullopt;
}

std::vector<LiveNode> find_live_nodes(Ledger& ledger, const std::set<NodeId>& ids) {
  std::vector<std::string> keys;
  for (const NodeId& id : ids) keys.push_back(kLivePrefix + id.value);
  std::vector<LiveNode> nodes;
  for (const auto& entry : ledger.get_all(std::move(keys))) {
    if (entry) nodes.push_back(live_node_of(*entry));
  }
  return nodes;
}

std::vector<LiveNode> read_live_nodes(Ledger& ledger) {
  std::vector<LiveNode> nodes;
  ledger.scan(kLivePrefix, [&](Entry entry) { nodes.push_back(live_node_of(entry)); });
  return nodes;
}

std::vector<NodeStatus> read_all_nodes(Ledger& ledger) {
  std::map<std::string, NodeStatus> by_id;
  ledger.scan("nodes/", [&](Entry entry) {
    if (entry.key.starts_with(kKnownPrefix)) {
      by_id[entry.key.substr(kKnownPrefix.size())].profile = decode<NodeProfile>(entry.value);
    } else if (entry.key.starts_with(kLivePrefix)) {
      by_id[entry.key.substr(kLivePrefix.size())].alive = true;
    } else if (entry.key.starts_with(kVoterPrefix)) {
      NodeStatus& node = by_id[entry.key.substr(kVoterPrefix.size())];
      node.voter = true;
      node.etcd_pid = decode<std::uint32_t>(entry.value);
    }
  });
  std::vector<NodeStatus> nodes;
  for (auto& [id, node] : by_id) nodes.push_back(std::move(node));
  return nodes;
}

LiveNode register_node(Ledger& ledger, const NodeProfile& profile, LeaseId lease) {
  if (const auto earlier = find_live_node(ledger, profile.id)) {
    if (earlier->lease == lease) return *earlier;
    evict(ledger, *earlier);
  }
  const std::string key = kLivePrefix + profile.id.value;
  const std::string record = encode(profile);
  const Outcome outcome = ledger.commit_or_throw({
      .conditions = {absent(key)},
      .puts = {{key, record, lease}, {kKnownPrefix + profile.id.value, record}},
  });
  if (!outcome.committed()) {
    throw Unavailable("node {} could not register: its lease ended, or another took its name",
                      profile.id);
  }
  return {profile, Incarnation{outcome.revision}, lease};
}

void evict(Ledger& ledger, const LiveNode& node) {
  ledger.revoke_lease(node.lease);
}

Condition still_live(const LiveNode& node) {
  return modified_at(kLivePrefix + node.profile.id.value, node.incarnation.value);
}

}  // namespace harrow
