// What the voters pledge (pledge_keeper.h): that each change which they confirm is on so many of a
// set of other nodes, the *trustees*. Whoever misses fewer of those than that has every change.
// Pure.
#pragma once

#include <map>

#include "ledger/nodes/membership.h"
#include "ledger/roster.h"

namespace harrow::archive {

// A node with another disk is another trustee.
struct Trustee {
  NodeId id;
  std::string disk;

  auto operator<=>(const Trustee&) const = default;
};

struct Quorum {
  std::map<Trustee, Address> trustees;
  std::size_t copies = 0;  // If none, there are no trustees, and the voters may go on alone.

  bool has(const NodeProfile& node) const { return trustees.contains({node.id, node.disk}); }
  std::size_t count_among(const std::vector<NodeId>& holders) const;
  // Whether every file that meets `other` meets this.
  bool follows_from(const Quorum& other) const;
  bool operator==(const Quorum&) const = default;
};

// The strictest that follows from each.
Quorum either(const Quorum& one, const Quorum& other);

// The strictest that these nodes can still meet after any two failures, the loss of a host or a
// rack, or that of half the trustees.
Quorum quorum_for(const std::vector<NodeProfile>& live, const std::vector<Address>& voters);

// Whether they can meet `quorum` after any of those.
bool can_bear(const Quorum& quorum, std::vector<NodeProfile> live,
              const std::vector<Address>& voters);

// What a node's disk knows of the pledge. Its quorum follows from that of the pledge with this
// serial number, and from each that the node has agreed to as the next.
struct PledgeNote {
  Era era = 0;
  std::uint64_t serial = 0;
  Quorum quorum;

  void learn(const PledgeNote& other);
  bool operator==(const PledgeNote&) const = default;
};

}  // namespace harrow::archive
