// A real form for large bonds, in which kets and bras are absorbed apart.
//
// On a square lattice with bonds of D, a merged site costs D^4 real multiply-adds for each element
// of the running tensor, and a complex ket and bra apart cost 16 D^2. But a real tensor need not be
// absorbed in real steps. Let R0 and R1 be its two halves along a bond that the next few steps do
// not touch. Those steps together are a real matrix M, and so
//
//     M (R0 + i R1) = M R0 + i M R1,
//
// even if M is applied as a product of complex factors: for each site, a change of its incoming
// bonds back to the user's basis, the ket, the bra, and a change of its outgoing bonds to the real
// basis. That is one complex sweep over half as many elements, at 8 D^2 for ket and bra and 2 D^2
// for each change of basis. A bond between two sites of the same stretch needs no change.
//
// A change of basis only mixes the entry (x, y) with (y, x), and both have one *class*, x + y
// modulo D. So a large bond is written as two indices, its class and y. Its change is then a D x D
// matrix for each class, and a permutation that turns the class into x for each y, at 3 D in place
// of 2 D^2.
//
// The engine needs to know nothing of this. The idle bond is written as two indices, one of them of
// size 2, and that one is threaded through the factors as a chain (real_form.h):
//
//                 .---.----.----.----.----.----.---.          c  a change of basis
//     idle bond  /    c   ket  bra  ket  bra   c    \  idle bond
//               '------------------------------------'
//
// The value is the same in any order, but only the order that the form was made for is cheap.
#pragma once

#include "network/norms/real_form.h"
#include "network/norms/stretches.h"

namespace harrow::norms {

// `path` is over the tensors of `merged`. None if all of its sites are best left merged.
std::optional<RealForm> parted_form(const Network& given, const RealForm& merged,
                                    const SsaPath& path, Parting parting = Parting::kAnySite);

}  // namespace harrow::norms
