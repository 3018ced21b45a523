// Whether a capture's shards, though all are there, should move: off a node that is being drained,
// or apart, since there are now more hosts. Pure. The store then chooses the new places.
#pragma once

#include "ledger/nodes/live_nodes.h"

namespace harrow {

class Placement {
 public:
  // `live` must outlive this.
  explicit Placement(const LiveNodes::Snapshot& live);

  // No host should have more than may be lost, unless it is the only one.
  bool should_move_shards(const std::vector<NodeId>& holders) const;

 private:
  bool some_can_be_relieved(const std::vector<NodeId>& holders) const;
  std::size_t most_on_one_host(const std::vector<NodeId>& holders) const;

  const LiveNodes::Snapshot& live_;
  std::size_t staying_ = 0;  // Nodes that are not being drained,
  std::size_t hosts_ = 0;    // and their hosts.
};

}  // namespace harrow
