// What the voters pledge (pledge_keeper.h): that each change which they confirm is on so many of a
// set of other nodes, the *trustees*. Pure.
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
  bool operator==(const Quorum&) const = default;
};

// The strictest that these nodes can still meet after any two failures, the loss of a host or a
// rack, or that of half the trustees.
Quorum quorum_for(const std::vector<NodeProfile>& live, const std::vector<Address>& voters);

// Whether they can meet `quorum` after any of those.
bool can_bear(const Quorum& quorum, std::vector<NodeProfile> live,
              const std::vector<Address>& voters);

}  // namespace harrow::archive
