// The planned part of the pool: a place for each replicated value, and the workspace.
#pragma once

#include "plan/program.h"

namespace harrow::layout {

// Sets the offsets and `replicated_elements`. Values that are live together do not overlap, and
// an operation's result is live together with its inputs.
void place_replicated_values(Program& program);

}  // namespace harrow::layout
