// Splits each small tensor of low rank into two, joined by a new index. A CZ, a CNOT or an iSWAP
// is two halves joined by a bond of 2, so a cut through it is half as wide as one around it.
#pragma once

#include <optional>

#include "base/file.h"
#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

struct SplitRules {
  double most_change = 0;  // See low_rank.h.
  // In the leaf file, each half of a split that rounds is followed by so many pairs of shifted
  // copies (shifted_halves.h), as if it had one more axis in front.
  std::uint32_t shifted_pairs = 0;
};

struct SplitNetwork {
  Network network;  // The old indices keep their numbers, and the tensors their order.
  bool has_shifted_copies = false;
  // No entry has become a sum of several products, so the network has the terms that it had.
  bool keeps_terms = true;
};

// Whether split_tensors() may find any, to judge by a sample.
bool may_split_tensors(const Network& network, const LeafFile& leaf_file, const SplitRules& rules);

// Writes the new network's values to `split_file`. None if too few tensors split to matter.
std::optional<SplitNetwork> split_tensors(const Network& network, const LeafFile& leaf_file,
                                          const LeafFile& split_file, const SplitRules& rules);

}  // namespace harrow
