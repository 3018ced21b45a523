// Tests a symmetry's premise on the values, from the definition in symmetry.h. It shares nothing
// with the search, not even the walk through a tensor's entries.
#pragma once

#include "network/symmetry/symmetry.h"

namespace harrow::symmetry {

bool charges_are_conserved(const Network& network, LeafReader& leaves, const Symmetry& found);

}  // namespace harrow::symmetry
