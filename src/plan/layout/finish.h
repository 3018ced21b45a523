// Makes the chosen program into a plan: marks its places for checkpoints, sizes its gang and its
// ranges, and predicts what it costs.
#pragma once

#include "plan/layout/limits.h"

namespace harrow::layout {

// The program was built for `limits`, and fits a gang of `min_nodes`. The plan may ask for more, to
// resume in time or to have wider windows. Its prediction lacks only the unsliced flops.
Plan finish_plan(const Problem& problem, const Limits& limits, Program program, Rank min_nodes);

}  // namespace harrow::layout
