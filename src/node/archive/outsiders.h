// An *outsider* is a node that does not vote. The ledger holds the voters' *pledge* to them: how
// many have a copy of each change that is confirmed (docs/archive.md).
#pragma once

#include "node/archive/quorum.h"
#include "schedule/node_parts.h"

namespace harrow::archive {

// Absent until the cluster has had three outsiders, and after a recovery with no log.
inline constexpr char kPledgeKey[] = "archive/trustees";

// This release needs only `kept`. The other fields are for nodes of format 8, which keep the same
// record while a cluster is being upgraded.
struct Pledge {
  std::uint64_t serial = 0;
  Quorum kept;
  std::optional<Quorum> next;  // A stricter one, to which such a node is turning.
  bool is_noted = false;       // If not, such a node sends NotePledge.

  // Of a new file.
  const Quorum& asked() const { return next ? *next : kept; }
};

// A node of format 8 changes the pledge only if enough trustees answer this. Nothing is noted.
struct NotePledge {
  static constexpr char kName[] = "note-pledge";
  struct Reply {
    Trustee self;
    Era era = 0;
    std::uint64_t serial = 0;
  };

  Era era = 0;
  std::uint64_t serial = 0;
  Quorum quorum;
};

// Before server.start().
void consent_to_pledges(HttpServer& server, Trustee self);

std::vector<Peer> staying(std::vector<Peer> peers);
std::vector<Peer> outsiders_among(std::vector<Peer> peers, const std::vector<Address>& voters);

// Throws Unavailable.
std::vector<NodeProfile> read_live_profiles(Ledger& ledger);

// So few can confirm nothing, as when all stop, so the pledge stays as it is.
bool too_few_stay(const std::vector<NodeProfile>& live);

// By a glance. A ledger that does not answer confirms nothing in any case, so that counts as no.
bool seem_pledged(Ledger& ledger);

// Whether the pledge is too strict for the nodes that stay. To ease it the trustees must answer,
// so none should stop yet. Throws Unavailable.
bool release_is_due(Ledger& ledger, const std::vector<Address>& voters);

}  // namespace harrow::archive
