// Tests the premises on which a real form is as stable as the network that it stands for.
//
// The real basis adds a site's entry to those in which some bonds have exchanged their ket's and
// their bra's values (site_entries.h). Each so gets the rounding error of the largest. That does no
// harm if they are of like size. But if the kets conserve a charge, even nearly, one of the two is
// often a zero that keeps two sectors apart. The error then seeds a sector that should be empty,
// and along a network that sector may outgrow the right one.
#pragma once

#include "network/norms/real_form.h"

namespace harrow::norms {

// By a seeded sample of each site's entries. `merged` is as merged_form() made it.
bool mixes_unlike_entries(const Network& given, LeafReader& leaves, const RealForm& merged);

// A parted form also makes one complex number of the entries for two values of a bond, and so
// gives the smaller the error of the larger. That costs digits if the bond is *unbalanced*: the
// values that are large at one end are small at the other, as in a gauge far from unitary.
bool has_unbalanced_bond(const Network& given, LeafReader& leaves, const RealForm& merged,
                         Bytes memory);

}  // namespace harrow::norms
