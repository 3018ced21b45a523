// A circuit is often planned as two large halves that meet in the middle. The same tree, taken from
// the far end of one half, has one running tensor, and for a closed network just the same flops.
#pragma once

#include <vector>

#include "plan/plan.h"

namespace harrow::proof {

// The plan's tree, ending at the first leaf of either half. None if it has no second large half.
std::vector<SsaPath> paths_with_one_stem(const Plan& plan);

}  // namespace harrow::proof
