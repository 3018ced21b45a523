#include "ledger/roles/election.h"

#include <algorithm>

#include "base/codec.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"

namespace harrow {
namespace {

std::string role_key(const std::string& role) {
  return "roles/" + role;
}

// Is written with the role's key, if the holder is being drained.
std::string stand_in_key(const std::string& role) {
  return "stand-ins/" + role;
}

// Only voters stand for a role, so it would stay vacant until a successor votes.
bool votes_while_none_stays(Ledger& ledger, const NodeId& node) {
  std::set<NodeId> voters;
  ledger.scan(kVoterPrefix,
              [&](Entry mark) { voters.insert({mark.key.substr(kVoterPrefix.size())}); });
  const auto is_draining = [](const LiveNode& voter) { return voter.profile.draining; };
  return voters.contains(node) && std::ranges::all_of(find_live_nodes(ledger, voters), is_draining);
}

Tenure tenure_of(const Entry& entry) {
  auto tenure = decode<Tenure>(entry.value);
  tenure.epoch = Epoch{entry.created};
  return tenure;
}

}  // namespace

Tenure campaign(Ledger& ledger, const std::string& role, const LiveNode& candidate) {
  const std::string key = role_key(role), live_key = kLivePrefix + candidate.profile.id.value;
  const Reads reads = ledger.get_all({key, stand_in_key(role)});
  const std::optional<Entry>& held = reads[0];
  if (held && (revision_of(reads[1]) != held->created ||
               tenure_of(*held).incarnation == candidate.incarnation)) {
    return tenure_of(*held);
  }
  const auto listed = ledger.get(live_key);
  const bool draining = listed && live_node_of(*listed).profile.draining;
  if (held && draining) return tenure_of(*held);
  if (draining && !votes_while_none_stays(ledger, candidate.profile.id)) {
    throw Unavailable("node {} cannot become the {}: it is being drained", candidate.profile.id,
                      role);
  }
  if (held) resign(ledger, tenure_of(*held));
  const Tenure claim{
      role, {}, candidate.profile.id, candidate.incarnation, candidate.profile.address};
  Transaction election{
      .conditions = {absent(key), still_live(candidate), unchanged(live_key, listed)},
      .puts = {{key, encode(claim), candidate.lease}},
      .reads = {key},
  };
  if (draining) election.puts.push_back({stand_in_key(role), "", candidate.lease});
  const Outcome outcome = ledger.commit_or_throw(election);
  if (outcome.reads.empty() || !outcome.reads[0]) {
    throw Unavailable("node {} cannot become the {}: its lease has ended", claim.holder, role);
  }
  return tenure_of(*outcome.reads[0]);
}

bool seems_taken(Ledger& ledger, const std::string& role, const LiveNode& candidate) {
  const Reads reads = ledger.glance({role_key(role), stand_in_key(role)});
  return reads[0] && !reads[1] && tenure_of(*reads[0]).holder != candidate.profile.id;
}

std::optional<Tenure> find_tenure(Ledger& ledger, const std::string& role) {
  const auto entry = ledger.get(role_key(role));
  return entry ? std::optional(tenure_of(*entry)) : std::nullopt;
}

std::vector<Tenure> read_tenures(Ledger& ledger) {
  std::vector<Tenure> tenures;
  ledger.scan(role_key(""), [&](Entry entry) { tenures.push_back(tenure_of(entry)); });
  return tenures;
}

void resign(Ledger& ledger, const Tenure& tenure) {
  ledger.commit_or_throw({.conditions = {fence(tenure)}, .deletes = {role_key(tenure.role)}});
}

Condition fence(const Tenure& tenure) {
  return created_at(role_key(tenure.role), tenure.epoch.value);
}

}  // namespace harrow
