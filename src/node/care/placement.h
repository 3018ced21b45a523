// Whether a capture's shards, though all are there, should move: off a node that is being drained,
// or apart, since there are now more racks or hosts. Pure. The store then chooses the new places.
#pragma once

#include "ledger/nodes/live_nodes.h"
#include "wire/placement.h"

namespace harrow {

class Placement {
 public:
  // `live` must outlive this.
  explicit Placement(const LiveNodes::Snapshot& live);

  bool should_move_shards(const std::vector<NodeId>& holders) const;

 private:
  const LiveNodes::Snapshot& live_;
  const PlacementLimit limit_;
  std::size_t staying_ = 0;  // Nodes that are not being drained.
};

}  // namespace harrow
