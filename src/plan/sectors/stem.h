// A stem in which a symmetric tensor absorbs small dense operands, with the charges of each step.
#pragma once

#include "network/symmetry/symmetry.h"
#include "plan/layout/mode_tree.h"
#include "tensor/sectors/shape.h"

namespace harrow::sectors {

struct Stem {
  ChargeTable charges;
  // The first operand is the tensor with which it starts, as if that were absorbed by the number 1.
  std::vector<layout::TreeId> operands;
  std::vector<SectorStep> steps;
};

// Each operand has the layout of its node's modes. None if a tensor is too large to count.
std::optional<Stem> make_stem(const Network& network, const Symmetry& symmetry,
                              const layout::ModeTree& tree, std::span<const ModeOrigin> origins,
                              std::vector<layout::TreeId> operands);

}  // namespace harrow::sectors
