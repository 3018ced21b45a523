// Joins indices on which a tensor is diagonal, so that the planner sees what the zeros allow.
//
// A CZ gate G[a, b, c, d] is zero unless c = a and d = b. So c can be renamed a, and d renamed b,
// everywhere in the network:
//
//     U --a-- G --c-- V              U --a-- V
//             |            becomes       |
//             |                          G
//             |                          |
//     W --b-- G --d-- X              W --b-- X
//
// Now a is a hyper-index, on three tensors. G[a, b, a, b] only multiplies each element by a number,
// commutes with its like, and needs no exchange. An iSWAP, a controlled gate and the copy tensor of
// a partition function lose indices in the same way. Only terms that are exactly zero are left out,
// and no value is rewritten.
#pragma once

#include <optional>

#include "base/file.h"
#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

// The same tensors with the same axes, and so the same leaf file, but fewer indices. Open indices
// stay apart. None if too few tensors would lose an index to matter.
std::optional<Network> join_diagonals(const Network& network, const LeafFile& leaf_file);

}  // namespace harrow
