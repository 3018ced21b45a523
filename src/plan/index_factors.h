// How an index's size is factored, which the order search and the layout must agree on: it is
// padded to have only small primes, and slicing takes some of those.
#pragma once

#include <cstdint>
#include <vector>

#include "network/network.h"

namespace harrow {

// Cuts an index into `factor` parts. The factor divides padded_size() of the index.
struct SlicedIndex {
  IndexId index = 0;
  std::uint64_t factor = 1;
};

using Slicing = std::vector<SlicedIndex>;  // Each index at most once.

// The size that the engine gives an index: its own, unless that has a large prime factor.
std::uint64_t padded_size(std::uint64_t size);

}  // namespace harrow
