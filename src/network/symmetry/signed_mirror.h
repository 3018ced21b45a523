// Finds the mirror of a fermionic norm, which its signs hide. See norms/mirror_signs.h.
//
// Where a ket's bond crosses its bra's, one of the two tensors has the other's index as a *guest*:
// a further axis, along which only its sign changes. The mirror is found with the guests and all
// signs left out. Parity is then sought among the factors of the symmetry, and each bond is given a
// direction. The result rests only on a last comparison of all entries.
#pragma once

#include "network/symmetry/symmetry.h"

namespace harrow::symmetry {

struct SignedMirror {
  norms::Mirror mirror;
  norms::MirrorSigns signs;
};

// Whether each tensor's image has the opposite charges.
bool negates_charges(const norms::Mirror& mirror, const Symmetry& found);

std::optional<SignedMirror> find_signed_mirror(const Network& network, LeafReader& leaves,
                                               const Symmetry& found);

}  // namespace harrow::symmetry
