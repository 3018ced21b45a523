// The part of check_plan() for a search for eigenvalues: see plan/krylov/product.h.
#pragma once

#include "plan/plan.h"

namespace harrow::plan_check {

// The plan's network, and a tensor for the two indices that are on none.
Network with_own_indices_held(const Plan& plan);

// After check_operations().
void check_krylov(const Plan& plan);

}  // namespace harrow::plan_check
