// The best order of the modes within the pieces that one run writes and the next one reads.
//
// Both runs copy fastest if the innermost modes are of one kind for each of them: all in its tile,
// or all its spectators (passes/arrangement.h). So the orders that are tried end with modes that
// are of one kind for the writer's last pass, and of one kind for the reader's first.
#pragma once

#include "tensor/run.h"

namespace harrow {

// The writer's output and the reader's input end with the modes of a piece, in one order. Returns
// those modes. Their order changes no cost of either run: see run_cost().
Modes best_piece_order(const RunShape& writer, const RunShape& reader);

}  // namespace harrow
