// A stem in which a symmetric tensor absorbs small dense operands, with the charges of each step.
#pragma once

#include "network/symmetry/symmetry.h"
#include "plan/layout/problem.h"
#include "tensor/sectors/shape.h"

namespace harrow::sectors {

struct Stem {
  ChargeTable charges;
  // The first operand is the tensor with which it starts, as if that were absorbed by the number 1.
  std::vector<layout::TreeId> operands;
  std::vector<SectorStep> steps;
  // By step, whether a pass may end after it. If the charges have images, the tensor is then its
  // own.
  std::vector<bool> may_end;
  // A run has begun with the mirror. Its checks' gauge depends on that, so the images must stay
  // even in a layout that gains nothing by them.
  bool keeps_images = false;
};

// Each operand has the layout of its node's modes. An index is sliced wholly or not at all. None if
// a tensor is too large to count. It is `mirrored` only if each ket's bra follows it soon.
std::optional<Stem> make_stem(const layout::Problem& problem, const Symmetry& symmetry,
                              std::vector<layout::TreeId> operands, bool mirrored);

}  // namespace harrow::sectors
