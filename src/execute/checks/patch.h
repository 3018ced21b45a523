// A few tensors cut out of a network, and brought to the gauge in which their symmetries are
// unitary.
//
// That is the gauge in which the product of their norms is least (by the theorem of Kempf and
// Ness). There the two ends of each bond have the same density matrix, and each cut bond has a
// white one.
#pragma once

#include "execute/checks/bond_graph.h"
#include "execute/checks/small_tensor.h"

namespace harrow {

struct Patch {
  Network network;  // Indices keep their numbers, so most are on no tensor.
  std::vector<SmallTensor> tensors;
};

// The tensors nearest to `centre`, each with the square matrices on its bonds multiplied in.
Patch cut_patch(const BondGraph& graph, const ReadTensor& read, Vertex centre);

// Returns false if there is no such gauge, or `multiply_adds` do not suffice. Shared indices have
// no gauge to change.
bool balance(const BondGraph& graph, Patch& patch, double multiply_adds);

}  // namespace harrow
