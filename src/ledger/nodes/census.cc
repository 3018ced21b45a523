#include "ledger/nodes/census.h"

#include <map>

#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

constexpr char kCensusKey[] = "census";

struct Group {
  NodeStatus node;
  std::size_t count = 0;
};

struct Census {
  std::string keeper;  // Its address.
  std::size_t live = 0;
  std::vector<Group> groups;
};

NodeStatus without_identity(NodeProfile profile) {
  profile.id = {};
  profile.disk = profile.address = "";
  profile.pid = 0;
  return {.profile = std::move(profile), .alive = true};
}

// The drain of an absent node, or its undo, changes no live node, and so brings no new census. But
// the absent and the draining are named, so their own records can be read.
void refresh_named_nodes(Ledger& ledger, std::vector<Group>& groups) {
  std::map<NodeId, NodeProfile*> named;
  for (Group& group : groups) {
    if (!group.node.profile.id.value.empty()) named[group.node.profile.id] = &group.node.profile;
  }
  for (auto next = named.begin(); next != named.end();) {
    std::set<NodeId> ids;
    for (; next != named.end() && ids.size() < kMaxOperations; ++next) ids.insert(next->first);
    for (const NodeProfile& known : find_known_nodes(ledger, ids)) *named.at(known.id) = known;
  }
}

}  // namespace

std::vector<NodeStatus> read_census(Ledger& ledger) {
  const auto entry = ledger.get(kCensusKey);
  if (!entry) return read_all_nodes(ledger);
  auto census = decode<Census>(entry->value);
  if (census.live != ledger.read_page({.prefix = kLivePrefix, .limit = 1}).total) {
    return read_all_nodes(ledger);
  }
  refresh_named_nodes(ledger, census.groups);
  std::vector<NodeStatus> nodes;
  for (const Group& group : census.groups) nodes.insert(nodes.end(), group.count, group.node);
  return nodes;
}

std::optional<Address> find_census_keeper(Ledger& ledger) {
  const auto entry = ledger.get(kCensusKey);
  return entry ? std::optional(Address::parse(decode<Census>(entry->value).keeper)) : std::nullopt;
}

void publish_census(Ledger& ledger, const LiveNode& keeper) {
  Census census{.keeper = keeper.profile.address};
  std::map<std::string, Group> groups;
  for (NodeStatus& node : read_all_nodes(ledger)) {
    census.live += node.alive;
    if (node.alive && !node.profile.draining) node = without_identity(node.profile);
    ++groups.try_emplace(encode(node), Group{node}).first->second.count;
  }
  for (auto& [form, group] : groups) census.groups.push_back(std::move(group));
  ledger.commit_or_throw({.puts = {{kCensusKey, encode(census), keeper.lease}}});
}

}  // namespace harrow
