// Finds the abelian symmetry of a network from the exact zeros of its tensors.
//
// A symmetry gives each value of each index a charge on each tensor that has the index. A value's
// charges add up to zero over those tensors, unless the index is open. And in every nonzero entry
// of a tensor, the charges of its values add up to that tensor's *total*. Those are linear
// equations (relations.h). Nothing is assumed about the order of an index's values, and an entry
// that is merely tiny counts like any other.
#pragma once

#include <optional>

#include "base/charges.h"
#include "network/network.h"
#include "network/norms/mirror_signs.h"

namespace harrow {

struct TensorCharges {
  std::vector<std::pair<IndexId, BasisId>> axes;  // Each index once, if it has several values.
  Charge total = 0;
};

struct Symmetry {
  ChargeTable charges;
  std::vector<TensorCharges> tensors;
  std::vector<std::uint32_t> conjugates;  // By tensor, if the charges have images.
  norms::MirrorSigns signs;
};

// The factors of the group that rule out the most entries, checked against every entry. None if
// they rule out few. That takes next to no time if a sample of the tensors shows few zeros.
std::optional<Symmetry> find_symmetry(const Network& network, const LeafFile& leaf_file);

// The trivial group, with images. None unless the network is a norm.
std::optional<Symmetry> find_mirror_alone(const Network& network, const LeafFile& leaf_file);

}  // namespace harrow
