#include "ledger/nodes/membership.h"

#include <algorithm>
#include <map>

#include "base/random.h"
#include "ledger/calls.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

std::string shuffled_key(const NodeId& id) {
  return fmt::format("{}{:016x}-{}", kShuffledPrefix, checksum(bytes_of(id.value)), id);
}

// Reads in the shuffled order, starting where a node of this name would be, and wrapping around at
// the end.
std::vector<NodeProfile> nodes_following(Ledger& ledger, const std::string& name,
                                         std::size_t count) {
  const std::string start = shuffled_key({name});
  std::vector<Entry> entries = ledger.read_page({kShuffledPrefix, start, count}).entries;
  if (entries.size() < count) {
    for (Entry& entry : ledger.read_page({kShuffledPrefix, "", count - entries.size()}).entries) {
      if (entry.key < start) entries.push_back(std::move(entry));
    }
  }
  std::vector<NodeProfile> nodes;
  for (const Entry& entry : entries) nodes.push_back(decode<NodeProfile>(entry.value));
  return nodes;
}

// One node's records, at one revision.
struct Listing {
  Listing(Ledger& ledger, const NodeId& id) {
    const Reads reads = ledger.get_all({kKnownPrefix + id.value, kLivePrefix + id.value});
    known = reads[0];
    live = reads[1];
  }

  // Unless another has done so since. Only with a lease is the node listed as live.
  Transaction rewrite(const NodeProfile& profile, std::optional<LeaseId> lease) const {
    const std::string key = kKnownPrefix + profile.id.value, record = encode(profile);
    Transaction change{.conditions = {unchanged(key, known)}, .puts = {{key, record}}};
    if (!lease) return change;
    change.puts.push_back({kLivePrefix + profile.id.value, record, *lease});
    change.puts.push_back({shuffled_key(profile.id), record, *lease});
    return change;
  }

  std::optional<Entry> known;
  std::optional<Entry> live;
};

void join(Transaction& change, const Transaction& with) {
  std::ranges::copy(with.conditions, std::back_inserter(change.conditions));
  std::ranges::copy(with.puts, std::back_inserter(change.puts));
}

// A put under a lease that has ended is rejected, so this never revives a node.
void amend(Ledger& ledger, const NodeId& id, const std::function<void(NodeProfile&)>& change,
           const std::string& call = {}, const Transaction& with = {}) {
  const Listing listing(ledger, id);
  if (!listing.known) throw Refused("there is no node {}", id);
  auto profile = decode<NodeProfile>(listing.known->value);
  change(profile);
  const auto lease = listing.live ? std::optional(listing.live->lease) : std::nullopt;
  Transaction rewrite = claiming(call, listing.rewrite(profile, lease));
  join(rewrite, with);
  if (!ledger.commit_or_throw(rewrite).committed() && !was_served(ledger, call)) {
    throw Unavailable("node {} came or went meanwhile, or another was drained; try again", id);
  }
}

}  // namespace

std::optional<LiveNode> find_live_node(Ledger& ledger, const NodeId& id) {
  const auto entry = ledger.get(kLivePrefix + id.value);
  return entry ? std::optional(live_node_of(*entry)) : std::nullopt;
}

namespace {

std::vector<std::string> live_keys(const std::set<NodeId>& ids) {
  std::vector<std::string> keys;
  for (const NodeId& id : ids) keys.push_back(kLivePrefix + id.value);
  return keys;
}

std::vector<LiveNode> live_nodes_in(const Reads& entries) {
  std::vector<LiveNode> nodes;
  for (const auto& entry : entries) {
    if (entry) nodes.push_back(live_node_of(*entry));
  }
  return nodes;
}

}  // namespace

std::vector<LiveNode> find_live_nodes(Ledger& ledger, const std::set<NodeId>& ids) {
  return live_nodes_in(ledger.get_all(live_keys(ids)));
}

std::vector<LiveNode> glance_at_live_nodes(Ledger& ledger, const std::set<NodeId>& ids) {
  return live_nodes_in(ledger.glance_unless_absent(live_keys(ids)));
}

std::vector<LiveNode> read_live_nodes(Ledger& ledger) {
  std::vector<LiveNode> nodes;
  ledger.scan(kLivePrefix, [&](Entry entry) { nodes.push_back(live_node_of(entry)); });
  return nodes;
}

std::vector<NodeStatus> read_all_nodes(Ledger& ledger) {
  std::map<std::string, NodeStatus> by_id;
  std::vector<std::string> lost;
  const auto visit = [&](Entry entry) {
    if (entry.key.starts_with(kKnownPrefix)) {
      by_id[entry.key.substr(kKnownPrefix.size())].profile = decode<NodeProfile>(entry.value);
    } else if (entry.key.starts_with(kLivePrefix)) {
      by_id[entry.key.substr(kLivePrefix.size())].alive = true;
    } else if (entry.key.starts_with(kVoterPrefix)) {
      NodeStatus& node = by_id[entry.key.substr(kVoterPrefix.size())];
      node.voter = true;
      node.etcd_pid = decode<std::uint32_t>(entry.value);
    } else if (entry.key == kLostVotersKey) {
      lost = decode<std::vector<std::string>>(entry.value);
    }
  };
  ledger.scan("nodes/", visit, kNodesPerPage);
  std::vector<NodeStatus> nodes;
  for (auto& [id, node] : by_id) {
    if (std::ranges::count(lost, node.profile.address) > 0) node.voter = false;
    // One that has left is absent like any other: no operator has retired it.
    if (!node.alive && node.profile.leaving) node.profile.draining = node.profile.leaving = false;
    nodes.push_back(std::move(node));
  }
  return nodes;
}

std::vector<NodeProfile> find_known_nodes(Ledger& ledger, const std::set<NodeId>& ids) {
  std::vector<std::string> keys;
  for (const NodeId& id : ids) keys.push_back(kKnownPrefix + id.value);
  std::vector<NodeProfile> nodes;
  for (const auto& entry : ledger.get_all(std::move(keys))) {
    if (entry) nodes.push_back(decode<NodeProfile>(entry->value));
  }
  return nodes;
}

std::optional<NodeProfile> find_known_node(Ledger& ledger, const NodeId& id) {
  return decode_entry<NodeProfile>(ledger.get(kKnownPrefix + id.value));
}

std::vector<NodeProfile> sample_live_nodes(Ledger& ledger) {
  return nodes_following(ledger, random_hex(8), kSampledNodes);
}

std::optional<NodeProfile> live_node_for(Ledger& ledger, const std::string& name) {
  const std::vector<NodeProfile> nodes = nodes_following(ledger, name, 1);
  return nodes.empty() ? std::nullopt : std::optional(nodes.front());
}

void mark_as_draining(Ledger& ledger, const NodeId& id, const std::string& call,
                      const Transaction& with) {
  amend(
      ledger, id,
      [](NodeProfile& profile) {
        profile.draining = true;
        profile.leaving = false;
      },
      call, with);
}

void mark_as_staying(Ledger& ledger, const NodeId& id, const std::string& call) {
  amend(
      ledger, id, [](NodeProfile& profile) { profile.draining = profile.leaving; }, call);
}

void mark_as_leaving(Ledger& ledger, const NodeId& id) {
  const auto mark = [](NodeProfile& profile) {
    if (!profile.draining) profile.draining = profile.leaving = true;
  };
  amend(ledger, id, mark, {}, {.puts = {{kDrainsKey, ""}}});
}

std::optional<Condition> while_none_is_drained(Ledger& ledger, const std::set<NodeId>& holders) {
  const Condition no_drain_begins = unchanged(kDrainsKey, ledger.get(kDrainsKey));
  if (std::ranges::any_of(find_known_nodes(ledger, holders), &NodeProfile::draining)) {
    return std::nullopt;
  }
  return no_drain_begins;
}

void set_standing(Ledger& ledger, const LiveNode& node, Standing standing) {
  amend(ledger, node.profile.id, [&](NodeProfile& profile) { profile.standing = standing; }, {},
        {.conditions = {still_live(node)}});
}

void set_misses_echoes(Ledger& ledger, const LiveNode& node, bool misses) {
  amend(ledger, node.profile.id, [&](NodeProfile& profile) { profile.misses_echoes = misses; }, {},
        {.conditions = {still_live(node)}});
}

void set_disk_room(Ledger& ledger, const NodeId& id, const DiskRoom& room) {
  amend(ledger, id, [&](NodeProfile& profile) { profile.disk_room = room; });
}

LiveNode register_node(Ledger& ledger, NodeProfile profile, LeaseId lease,
                       const Transaction& with) {
  const Listing listing(ledger, profile.id);
  if (listing.live) {
    const LiveNode earlier = live_node_of(*listing.live);
    if (earlier.lease == lease) return earlier;
    if (earlier.profile.address != profile.address) {
      throw NameTaken(
          "another node named {} is live at {}; stop it, or give this one an id and a folder of "
          "its own",
          profile.id, earlier.profile.address);
    }
    evict(ledger, earlier);
  }
  const auto before = decode_entry<NodeProfile>(listing.known);
  profile.draining = before && before->draining && !before->leaving;
  // A process that has only lost its lease may have found more room since it started.
  if (before && before->pid == profile.pid && before->disk == profile.disk &&
      before->disk_size == profile.disk_size && before->disk_room.own > profile.disk_room.own) {
    profile.disk_room = before->disk_room;
  }
  Transaction change = listing.rewrite(profile, lease);
  change.conditions.push_back(absent(kLivePrefix + profile.id.value));
  join(change, with);
  const Outcome outcome = ledger.commit_or_throw(change);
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
  return created_at(kLivePrefix + node.profile.id.value, node.incarnation.value);
}

}  // namespace harrow
