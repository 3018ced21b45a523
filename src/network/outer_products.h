// Finds the tensors that a backward sweep can apply as vectors: see plan/backward/factoring.h.
#pragma once

#include <cstdint>
#include <vector>

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

// The small tensors that have no negative entry, sum to 1, and are the product of their marginals,
// to well beyond a double's last bit. A marginal is the sum over all axes but one. They ascend.
std::vector<std::uint32_t> find_outer_products(const Network& network, const LeafFile& leaf_file);

}  // namespace harrow
