#include "node/archive/outsiders.h"

#include <algorithm>

#include "base/version.h"
#include "ledger/entries.h"
#include "ledger/format_key.h"
#include "ledger/nodes/keys.h"
#include "node/archive/testimony.h"
#include "store/tunables.h"
#include "wire/placement.h"

namespace harrow::archive {
namespace {

// An earlier archivist would never release the voters.
constexpr std::uint32_t kFirstFormatThatPledges = 8;

using MaybePledge = std::optional<Pledge>;

MaybePledge fitting_pledge(const MaybePledge& given, const std::vector<Peer>& live,
                           const std::vector<Address>& voters) {
  const std::vector<Peer> all = staying(live), outsiders = outsiders_among(all, voters);
  if (all.size() < kBlobCopies) return given;  // They can confirm nothing, as when all stop.
  if (!may_fail_together(outsiders, all)) return Pledge{{voters.begin(), voters.end()}};
  // A recovery can count so few by itself.
  if (!given && outsiders.size() <= kSpareParts) return std::nullopt;
  return Pledge{};
}

// A sample of the nodes is enough to leave it as it is.
MaybePledge fitting_pledge(const MaybePledge& given, Ledger& ledger,
                           const std::vector<Address>& voters) {
  if (fitting_pledge(given, sample_peers(ledger), voters) == given) return given;
  return fitting_pledge(given, peers_of(read_live_nodes(ledger)), voters);
}

// A voter that has crashed may be replaced before its lease ends, and then looks like an outsider.
bool enough_outsiders_run(const NodeParts& parts, const std::vector<Address>& voters,
                          const std::stop_token& stop) {
  const std::vector<Peer> listed = outsiders_among(staying(sample_peers(parts.ledger)), voters);
  const auto question = [&](std::size_t i) {
    return make_call(listed[i].address, AskForTestimony{}, store::kRollCallTimeout);
  };
  std::size_t running = listed.size();
  for (const HttpResult& result : parts.client.send_all(listed.size(), question, stop)) {
    try {
      result.check();
    } catch (const Error& error) {
      running -= dynamic_cast<const ConnectionRefused*>(&error) != nullptr;
    }
  }
  return running > kSpareParts;
}

// A node that has first joined since the pledge was given may be unknown to all who rely on that,
// and so would not be missed in a recovery. Those are spoken for only by one of their own, or by
// the operator, who retires a node by draining it.
bool outsiders_consent(const NodeParts& parts, const std::vector<Address>& voters, Revision pledge,
                       const std::stop_token& stop) {
  const std::vector<Peer> live = outsiders_among(sample_peers(parts.ledger), voters);
  std::vector<Address> nodes;
  for (const Peer& peer : live) nodes.push_back(peer.address);
  const auto answers =
      call_all(parts.client, nodes, NoteRelease{pledge}, {store::kRollCallTimeout, stop});
  bool one_has_noted = false, all_are_retired = true;
  parts.ledger.scan(kKnownPrefix, [&](const Entry& entry) {
    const auto profile = decode<NodeProfile>(entry.value);
    const Peer node = peer_of(profile);
    if (entry.created > pledge || std::ranges::count(voters, node.address) > 0) return;
    const auto asked = std::ranges::find(live, node.id, &Peer::id);
    one_has_noted |= asked != live.end() && answers[asked - live.begin()].reply;
    all_are_retired &= asked == live.end() && profile.draining && !profile.leaving;
  });
  return one_has_noted || all_are_retired;
}

}  // namespace

bool Pledge::binds(const std::vector<Address>& present) const {
  return !is_released() &&
         std::ranges::all_of(present, [&](const Address& one) { return voters.contains(one); });
}

std::vector<Peer> staying(std::vector<Peer> peers) {
  std::erase_if(peers, std::mem_fn(&Peer::draining));
  return peers;
}

std::vector<Peer> outsiders_among(std::vector<Peer> peers, const std::vector<Address>& voters) {
  std::erase_if(peers,
                [&](const Peer& peer) { return std::ranges::count(voters, peer.address) > 0; });
  return peers;
}

bool seem_pledged(Ledger& ledger, const std::vector<Address>& voters) try {
  return decode_entry<Pledge>(ledger.glance({kPledgeKey})[0]).value_or(Pledge{}).binds(voters);
} catch (const Unavailable&) {
  return false;
}

Condition while_released(Ledger& ledger, const std::vector<Address>& voters) {
  const std::optional<Entry> entry = ledger.get(kPledgeKey);
  if (decode_entry<Pledge>(entry).value_or(Pledge{}).binds(voters)) {
    throw Unavailable(
        "the archive needs a disk outside the ledger, but all nodes that do not vote have failed "
        "at once; start one of them or a new node, or drain all absent nodes");
  }
  return unchanged(kPledgeKey, entry);
}

void tend_pledge(const NodeParts& parts, const std::vector<Address>& voters,
                 const std::stop_token& stop) {
  const Reads reads = parts.ledger.get_all({kFormatKey, kPledgeKey, kArrivalKey});
  const auto version = decode_entry<Version>(reads[0]);
  if (!version || version->format < kFirstFormatThatPledges || voters.empty()) return;
  const std::optional<Entry>& entry = reads[1];
  const MaybePledge given = decode_entry<Pledge>(entry);
  const MaybePledge wanted = fitting_pledge(given, parts.ledger, voters);
  if (!wanted) return;
  if (!wanted->is_released()) {
    // It is given again to each node that joins.
    if (wanted == given && revision_of(reads[2]) < revision_of(entry)) return;
    if (wanted != given && !enough_outsiders_run(parts, voters, stop)) return;
  } else if (wanted == given || (!outsiders_consent(parts, voters, revision_of(entry), stop) &&
                                 given && given->binds(voters))) {
    return;
  }
  parts.ledger.commit_or_throw(
      {.conditions = {unchanged(kPledgeKey, entry)}, .puts = {{kPledgeKey, encode(*wanted)}}});
}

bool release_is_due(Ledger& ledger, const std::vector<Address>& voters) {
  const MaybePledge given = decode_entry<Pledge>(ledger.get(kPledgeKey));
  return given && given->binds(voters) && fitting_pledge(given, ledger, voters) == Pledge{};
}

}  // namespace harrow::archive
