// Puts a norm's leaves in the basis and the gauge in which the proof measures its norms.
//
// Roundings are relative to each term, so they do not notice a diagonal gauge. Checksums do: they
// see a fault by its size. In this gauge a fault that is small beside its tensor is harmless.
#pragma once

#include "proof/positive_sites.h"

namespace harrow::proof {

using WriteLeaf = std::function<void(const std::vector<double>&)>;

// Writes all the leaves in order. `sites` reads them as norms::write_leaves() made them. False if
// an entry would leave the range of doubles.
bool write_gauged_leaves(const PositiveSites& sites, const WriteLeaf& write);

}  // namespace harrow::proof
