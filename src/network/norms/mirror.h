// Finds the ket and the bra of a network from its values, whatever its order, axes and labels.
//
// The *mirror* swaps each tensor and index of the ket with that of the bra. What lies between the
// two layers, such as a physical index or an operator, is its own image:
//
//     A ---i--- B            tensors:  A <-> A*,  B <-> B*,  O <-> O
//     |         |s
//     p         O            indices:  i <-> j,  s <-> t,  p <-> p
//     |         |t
//     A*---j--- B*
//
// It is grown outward from one pair of tensors whose values look like conjugates. Where several
// axes would do, as on a symmetric tensor, it takes the one that keeps the layers side by side.
// These are only guesses, by hashes. What is certain is that the mirror maps the graph onto itself;
// the caller compares the values.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow::norms {

class Fingerprints;

using TensorId = std::uint32_t;

// By index: the tensor of each axis that has it.
using Holders = std::vector<std::vector<TensorId>>;
Holders holders_of(const Network& network);

// Both maps are their own inverses. An index that is not its own image is on at most two axes, and
// is open only if its image is.
struct Mirror {
  std::vector<TensorId> tensors;
  Indices indices;
};

// None if no two tensors are conjugates, or if the graph has no such symmetry.
std::optional<Mirror> find_mirror(const Network& network, const Holders& holders,
                                  LeafReader& leaves);
std::optional<Mirror> find_mirror(const Network& network, const Holders& holders,
                                  Fingerprints fingerprints);

}  // namespace harrow::norms
