#include "ledger/roles/election.h"

#include "base/codec.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"

namespace harrow {
namespace {

std::string role_key(const std::string& role) {
  return "roles/" + role;
}

Tenure tenure_of(const Entry& entry) {
  auto tenure = decode<Tenure>(entry.value);
  tenure.epoch = Epoch{entry.created};
  return tenure;
}

}  // namespace

Tenure campaign(Ledger& ledger, const std::string& role, const LiveNode& candidate) {
  if (auto tenure = find_tenure(ledger, role)) return *tenure;
  const std::string key = role_key(role), live_key = kLivePrefix + candidate.profile.id.value;
  const auto listed = ledger.get(live_key);
  if (listed && live_node_of(*listed).profile.draining) {
    throw Unavailable("node {} cannot become the {}: it is being drained", candidate.profile.id,
                      role);
  }
  const Tenure claim{
      role, {}, candidate.profile.id, candidate.incarnation, candidate.profile.address};
  const Outcome outcome = ledger.commit_or_throw({
      .conditions = {absent(key), still_live(candidate), unchanged(live_key, listed)},
      .puts = {{key, encode(claim), candidate.lease}},
      .reads = {key},
  });
  if (outcome.reads.empty() || !outcome.reads[0]) {
    throw Unavailable("node {} cannot become the {}: its lease has ended", claim.holder, role);
  }
  return tenure_of(*outcome.reads[0]);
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
