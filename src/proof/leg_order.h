// Where a site's new legs go in a chain. Any place is sound, but a chain truncates well only if
// its neighbours are neighbours in the lattice. The network comes with no coordinates, so legs are
// put next to those whose far ends are near their own.
#pragma once

#include <optional>

#include "proof/positive_sites.h"

namespace harrow::proof {

struct LegOrder {
  std::size_t place = 0;  // So many of the chain's legs come before them.
  Indices legs;
};

// `site` counts as absorbed. Without a `place` it chooses that too.
LegOrder order_legs(const PositiveSites& sites, const std::vector<bool>& absorbed, TensorId site,
                    Indices outgoing, const Indices& chain, std::optional<std::size_t> place);

}  // namespace harrow::proof
