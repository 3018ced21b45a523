// Plans a search for eigenvalues (product.h). It is never sliced, so its basis must fit a gang.
#pragma once

#include "plan/plan.h"

namespace harrow::krylov {

// What make_plan() does if the options have `krylov`. It predicts the usual number of products.
Plan plan_krylov(const Network& row, const ClusterProfile& profile, PlanOptions options,
                 const std::stop_token& stop);

}  // namespace harrow::krylov
