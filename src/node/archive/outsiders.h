// An *outsider* is a node that does not vote. One that loses touch with the voters cannot tell
// whether they were destroyed then, or went on without it (docs/archive.md). So:
//
// While the outsiders are too many to be lost at once within the failure model, the voters *pledge*
// to confirm nothing of which no outsider has a copy. They are released only once an outsider has
// noted that on its disk (testimony.h), or has itself become a voter, or all are retired.
//
// All that use the ledger throw Unavailable.
#pragma once

#include "schedule/node_parts.h"

namespace harrow::archive {

// Absent until the cluster has had three outsiders.
inline constexpr char kPledgeKey[] = "archive/pledge";

struct Pledge {
  std::set<Address> voters;  // Those who gave it. Empty if they are released.

  bool is_released() const { return voters.empty(); }
  bool binds(const std::vector<Address>& present) const;
  bool operator==(const Pledge&) const = default;
};

std::vector<Peer> staying(std::vector<Peer> peers);
std::vector<Peer> outsiders_among(std::vector<Peer> peers, const std::vector<Address>& voters);

// By a glance. A ledger that does not answer confirms nothing in any case, so that counts as no.
bool seem_pledged(Ledger& ledger, const std::vector<Address>& voters);

// For the transaction that names a file which only voters hold. Throws Unavailable if they are
// pledged.
Condition while_released(Ledger& ledger, const std::vector<Address>& voters);

// Gives the pledge, or has the voters released, as the live nodes require. For the archivist.
void tend_pledge(const NodeParts& parts, const std::vector<Address>& voters,
                 const std::stop_token& stop);

// Whether the voters still need an outsider to release them, so that none should stop yet.
bool release_is_due(Ledger& ledger, const std::vector<Address>& voters);

}  // namespace harrow::archive
