// Finds the matrices that a backward sweep can apply as two vectors: see plan/backward/factoring.h.
#pragma once

#include <cstdint>
#include <vector>

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

// The small matrices that have no negative entry and are the product of their row sums and their
// column sums, to well beyond a double's last bit. They ascend.
std::vector<std::uint32_t> find_outer_products(const Network& network, const LeafFile& leaf_file);

}  // namespace harrow
