// Splits each small tensor of low rank into two, joined by a new index. A CZ, a CNOT or an iSWAP
// is two halves joined by a bond of 2, so a cut through it is half as wide as one around it.
#pragma once

#include <optional>

#include "base/file.h"
#include "network/network.h"

namespace harrow {

// Writes the new network's values to `split_file`. None if too few tensors split to matter. The old
// indices keep their numbers, and the tensors their order. For `most_change` see low_rank.h.
std::optional<Network> split_tensors(const Network& network, const Path& leaf_file,
                                     const Path& split_file, double most_change);

}  // namespace harrow
