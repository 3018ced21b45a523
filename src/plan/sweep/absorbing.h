// An order in which one large tensor absorbs all the others, a few at a time, as a state-vector
// simulator applies its gates.
//
// The general search takes that tensor for a leaf in a file, and ranks mostly by flops. So it may
// gather a row's diagonal tensors into one huge operand, which costs several trips through memory.
// Here neighbours follow each other, and every operand is small, so that many steps share a tile.
#pragma once

#include "plan/plan.h"

namespace harrow::sweep {

SsaPath absorbing_path(const Network& network, std::uint32_t running_leaf);

}  // namespace harrow::sweep
