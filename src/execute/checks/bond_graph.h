// The graph on which symmetries are looked for: the bonds between small tensors.
#pragma once

#include <span>

#include "network/network.h"

namespace harrow {

// Tensors keep their numbers. Each index on more than two of them is a *vertex* too, after those.
using Vertex = std::uint32_t;

// One end of a bond.
struct Port {
  Port reversed() const { return {far, index, vertex}; }
  auto operator<=>(const Port&) const = default;

  Vertex vertex;
  IndexId index;
  Vertex far;
};

class BondGraph {
 public:
  explicit BondGraph(const Network& network);

  const Network& network() const { return network_; }
  std::size_t vertices() const { return ports_.size(); }
  bool is_tensor(Vertex vertex) const { return vertex < network_.inputs.size(); }

  // Whether the index has more than two ends, the output counting as one.
  bool is_shared(IndexId index) const { return ends_[index] > 2; }

  // Leaves out indices and leaves that are too large, and boundary vectors: those need not have the
  // bulk's symmetry for it to do harm.
  std::span<const Port> ports(Vertex vertex) const { return ports_[vertex]; }

  // For a vertex with two ports: the other one.
  Port opposite(const Port& port) const;

  // Whether this index of a tensor leads to a boundary vector, through matrices if any.
  bool is_capped(Vertex tensor, IndexId index) const;

 private:
  const Network& network_;
  const std::vector<std::uint32_t> ends_;
  std::vector<bool> on_vector_;  // By index.
  std::vector<std::vector<Port>> ports_;
};

}  // namespace harrow
