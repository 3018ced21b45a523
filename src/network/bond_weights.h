// Moves the weights of each bond, such as Schmidt values, into the two tensors at its ends.
//
//     A --- w --- w --- B      becomes      A' --- 1 --- 1 --- B'
//
// A *weight* is a diagonal matrix, or a vector on a hyper-index. Only powers of two move, so every
// term of the network keeps all its digits, and the structure stays as it is.
//
// That serves tensor/amplification.h, which judges steps by their norms. A plan may merge a weight
// into either end, which leaves the other with huge entries that look like a cancellation and
// cost a loud run. And a row of weights can enlarge a sector too gently to be noticed: in the ends,
// the same gain is one or two steep steps.
//
// The result depends on the moduli alone, and on no order of tensors or axes. So a bra that was
// the conjugate of its ket still is.
#pragma once

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

// Replaces the leaf file, unless the weights are too few to matter or the leaves too large. Returns
// whether it did. The network must have no samples.
bool absorb_bond_weights(const Network& network, LeafFile& leaf_file);

}  // namespace harrow
