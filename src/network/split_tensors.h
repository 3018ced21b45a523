// Splits each small tensor of low rank into two, joined by a new index. A CZ, a CNOT or an iSWAP
// is two halves joined by a bond of 2, so a cut through it is half as wide as one around it.
#pragma once

#include <optional>

#include "base/file.h"
#include "network/network.h"

namespace harrow {

struct SplitNetwork {
  Network network;  // The old indices keep their numbers, and the tensors their order.
  std::size_t tensors_split = 0;
  double total_change = 0;  // Of their Factors::change.
};

// Writes the new network's values to `split_file`. None if too few tensors split to matter.
std::optional<SplitNetwork> split_tensors(const Network& network, const Path& leaf_file,
                                          const Path& split_file, double most_change);

}  // namespace harrow
