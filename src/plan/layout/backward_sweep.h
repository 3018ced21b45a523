// Gives a laid-out program its backward sweep: see backward/differentiate.h.
#pragma once

#include "plan/layout/problem.h"

namespace harrow::layout {

// Both programs have their threads and their memory, for a gang of that size.
Program with_backward_sweep(Program merged, const Problem& problem, Rank gang_size);

}  // namespace harrow::layout
