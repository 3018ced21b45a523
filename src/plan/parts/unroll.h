// Writes out the operations of a stretch, once for each of its parts: see stretches.h.
//
// Every part has the same phases and layouts. Operands that have no fixed mode are made once and
// read by all. So the program stays a plain list, whose values live until their last use, and
// checkpoints and the memory bound need know nothing of parts.
#pragma once

#include <vector>

#include "plan/layout/route.h"

namespace harrow::parts {

// The steps of one part, which lack the fixed modes.
layout::Stem stem_of_part(const layout::ModeTree& tree, const layout::Stretch& stretch);

// A part's result is small, and all of them wait. If its pieces are tiny, this adds a last phase
// that makes each block one piece, lest their records outweigh them.
void merge_tiny_pieces(layout::Route& route);

struct StretchValues {
  ValueId input = 0;
  std::vector<ValueId> operands;  // By step of the route's stem. Whole, and replicated.
  ValueId result = 0;             // It gets its layout here.
};

// Adds the values to the program, and returns the operations.
std::vector<Operation> unroll(Program& program, const layout::ModeTree& tree,
                              const layout::Stretch& stretch, const layout::Stem& stem,
                              const layout::Route& route, const StretchValues& values);

}  // namespace harrow::parts
