// Flattens a contraction tree into small operands that one tensor can absorb in turn.
//
// It follows the chain of steps that has the most work. A branch that is too large for an operand
// is absorbed piece by piece, from its top down. So two sweeps that would have met in the middle of
// a lattice become one that goes on to the far end. A corner block would then be entered by a
// trench, so the pieces of each branch are also tried in a greedy order.
#pragma once

#include "plan/layout/mode_tree.h"

namespace harrow::sectors {

// Subtrees of up to `most` elements, or leaves. The first
// is as small as it can be without parting two `conjugates`.
std::vector<layout::TreeId> sites_in_turn(const layout::ModeTree& tree, std::size_t modes,
                                          double most, std::span<const std::uint32_t> conjugates);

std::vector<layout::TreeId> leaves_of(const layout::ModeTree& tree, layout::TreeId top);

// The same, with those of over `most_elements` taken apart.
std::vector<layout::TreeId> operands_of(const layout::ModeTree& tree,
                                        std::span<const layout::TreeId> sites,
                                        double most_elements);

// Reorders each few neighbours, where that makes the tensors between them smaller.
void narrow_locally(const layout::ModeTree& tree, std::size_t modes,
                    std::span<layout::TreeId> operands);

}  // namespace harrow::sectors
