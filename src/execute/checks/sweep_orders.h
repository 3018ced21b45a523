// The orders in which the probe visits a network's tensors: from one end, and from the other.
//
// Tensors go by their distance from the end, so that each line along the network is followed in one
// direction. But a tensor with only one bond left to give goes first, since all that it depends on
// is known. That takes in boundary vectors and matrices on bonds, and makes chains and trees exact.
#pragma once

#include <array>

#include "network/network.h"

namespace harrow {

using SweepOrder = std::vector<std::uint32_t>;  // Each tensor once.

std::array<SweepOrder, 2> sweep_orders(const Network& network);

}  // namespace harrow
