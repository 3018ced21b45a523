// The search for a hidden symmetry: one that the tensors have, but their roundings do not.
//
// A boundary in one sector of such a symmetry leaks into the others, and one of those may outgrow
// it. The sector belongs to all the bonds across the network together, so the probe cannot see it.
// But the symmetry itself shows on each bond. This looks for a connected region of bonds that fall
// into sectors, with enough tensors in it that are not unitary. It does not ask which sector the
// boundary is in: the second run finds out whether harm was done.
//
// That works in any unitary gauge. For other gauges it is repeated on a few balanced patches.
#pragma once

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

// If `multiply_adds` do not suffice, the places that it starts from are spread more thinly.
bool hides_symmetry(const Network& network, LeafReader& leaves, double multiply_adds);

}  // namespace harrow
