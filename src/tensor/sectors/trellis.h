// Finds the allowed entries of a symmetric tensor, and their offsets, without a table of them all.
//
// A node stands for the charge that the levels from its own on must still carry. Each value of its
// level is an edge to a node of the next. An allowed entry is a path from the root, and its offset
// is the sum of those of its edges. For charges (0, 1) on three levels and a total of 1:
//
//     owes 1 --0--> owes 1 --0--> owes 1 --1--+
//        |             |                      |
//        |             1 (+1)                 v
//        |             +--------> owes 0 --0--> end
//        1 (+2)                     ^
//        +--------> owes 0 --0------+
#pragma once

#include <algorithm>

#include "base/units.h"
#include "tensor/sectors/shape.h"

namespace harrow {

struct Trellis {
  struct Edge {
    std::uint32_t next = 0;
    std::uint32_t value = 0;
  };
  struct Node {
    std::uint32_t first_edge = 0, end_edge = 0;
    std::uint64_t states = 0;
  };

  Trellis() = default;
  // The first nodes are the roots, one for each of `totals`. Levels from `depth` on get no edges.
  Trellis(const ChargeGroup& group, std::span<const Basis> levels, std::span<const Charge> totals,
          std::size_t depth = SIZE_MAX);

  std::span<const Edge> edges_of(std::uint32_t node) const {
    return {edges.data() + nodes[node].first_edge, edges.data() + nodes[node].end_edge};
  }
  Bytes heap_bytes() const {
    return nodes.capacity() * sizeof(Node) + edges.capacity() * sizeof(Edge);
  }

  std::vector<Node> nodes;
  std::vector<Edge> edges;
};

// The same graph, for looking values up. A node has an edge for every value, and is known by the
// number of its first.
struct Lookup {
  struct Edge {
    std::uint32_t offset = 0;
    std::uint32_t next = 0;
  };

  Lookup() = default;
  Lookup(const ChargeGroup& group, std::span<const Basis> levels, std::span<const Charge> totals,
         std::size_t depth = SIZE_MAX);

  std::uint32_t root_values = 0;  // From one root to the next.
  std::vector<Edge> edges;
};

// Neighbouring legs are walked as one level, of up to `most_values` or else of one leg.
std::vector<std::span<const SectorLeg>> fused_levels(const ChargeTable& charges,
                                                     std::span<const SectorLeg> legs,
                                                     std::uint64_t most_values);
// For each value of such a level: its charge, and the sum of its legs' values times their strides.
Basis fused_basis(const ChargeTable& charges, std::span<const SectorLeg> legs);
std::vector<std::uint64_t> fused_sums(const ChargeTable& charges, std::span<const SectorLeg> legs,
                                      const std::map<std::uint32_t, std::uint64_t>& stride_of);

// The states of some axes of a dense array, by charge and then in row-major order.
class StatesByCharge {
 public:
  struct Axis {
    const Basis* basis = nullptr;
    std::uint32_t stride = 0;
  };

  StatesByCharge() = default;
  StatesByCharge(const ChargeGroup& group, std::span<const Axis> axes);

  const Sectors& sectors() const { return sectors_; }
  // Their offsets in the array.
  std::span<const std::uint32_t> all() const { return offsets_; }
  std::span<const std::uint32_t> with_charge(Charge charge) const;

 private:
  Sectors sectors_{Sector{}};
  std::vector<std::uint32_t> starts_{0};  // By sector.
  std::vector<std::uint32_t> offsets_{0};
};

// A stable partition of a few legs, or of their indices.
void put_first(auto& legs, auto is_chosen) {
  for (auto place = legs.begin(), leg = place; leg != legs.end(); ++leg) {
    if (is_chosen(*leg)) std::rotate(place++, leg, leg + 1);
  }
}

// Those of a row-major array with these legs.
std::vector<StatesByCharge::Axis> dense_axes(const ChargeTable& charges,
                                             std::span<const SectorLeg> legs);
std::uint64_t dense_volume(const ChargeTable& charges, std::span<const SectorLeg> legs);

}  // namespace harrow
