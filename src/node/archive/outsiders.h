// An *outsider* is a node that does not vote. The ledger holds the voters' *pledge* to them: how
// many have a copy of each change that is confirmed (docs/archive.md).
#pragma once

#include "node/archive/quorum.h"
#include "schedule/node_parts.h"

namespace harrow::archive {

// Absent until the cluster has had three outsiders, and after a recovery with no log.
inline constexpr char kPledgeKey[] = "archive/trustees";

struct Pledge {
  std::uint64_t serial = 0;
  Quorum kept;                 // Every confirmed change meets it.
  std::optional<Quorum> next;  // A stricter one, which only the newer files are known to meet.
  bool is_noted = false;       // As many nodes have `kept` on their disks as it has copies.

  // Of a new file.
  const Quorum& asked() const { return next ? *next : kept; }
};

std::vector<Peer> staying(std::vector<Peer> peers);
std::vector<Peer> outsiders_among(std::vector<Peer> peers, const std::vector<Address>& voters);

// Throws Unavailable.
std::vector<NodeProfile> read_live_profiles(Ledger& ledger);

// So few can confirm nothing, as when all stop, so the pledge stays as it is.
bool too_few_stay(const std::vector<NodeProfile>& live);

// By a glance. A ledger that does not answer confirms nothing in any case, so that counts as no.
bool seem_pledged(Ledger& ledger);

// Whether the pledge is too strict for the nodes that stay. Easing it takes the trustees' consent,
// so none should stop yet. Throws Unavailable.
bool release_is_due(Ledger& ledger, const std::vector<Address>& voters);

}  // namespace harrow::archive
