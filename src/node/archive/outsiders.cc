#include "node/archive/outsiders.h"

#include <algorithm>

#include "ledger/entries.h"
#include "ledger/tunables.h"
#include "wire/call.h"

namespace harrow::archive {

void consent_to_pledges(HttpServer& server, Trustee self) {
  serve<NotePledge>(server, Lane::kQuick, [self = std::move(self)](const NotePledge& note) {
    return NotePledge::Reply{self, note.era, note.serial};
  });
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

std::vector<NodeProfile> read_live_profiles(Ledger& ledger) {
  std::vector<NodeProfile> profiles;
  for (LiveNode& node : read_live_nodes(ledger)) profiles.push_back(std::move(node.profile));
  return profiles;
}

bool too_few_stay(const std::vector<NodeProfile>& live) {
  return std::cmp_less(std::ranges::count(live, false, &NodeProfile::draining), kBlobCopies);
}

bool seem_pledged(Ledger& ledger) try {
  const auto pledge = decode_entry<Pledge>(ledger.glance({kPledgeKey})[0]);
  return pledge && pledge->asked().copies > 0;
} catch (const Unavailable&) {
  return false;
}

bool release_is_due(Ledger& ledger, const std::vector<Address>& voters) {
  const auto pledge = decode_entry<Pledge>(ledger.get(kPledgeKey));
  if (!pledge) return false;
  std::vector<NodeProfile> live = sample_live_nodes(ledger);
  if (can_bear(pledge->asked(), live, voters)) return false;
  if (live.size() == kSampledNodes) live = read_live_profiles(ledger);
  return !too_few_stay(live) && !can_bear(pledge->asked(), live, voters);
}

}  // namespace harrow::archive
