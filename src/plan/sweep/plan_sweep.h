// Plans a sweep (readings.h). Each reading, and each stretch of the trunk, is a small network that
// begins with a cut. Its order is searched by itself, and once for all that have its structure. The
// orders are then joined and laid out together, so that a cut is made where the trunk needs it.
//
// A sweep is never sliced: its running tensor must fit a gang.
#pragma once

#include "plan/plan.h"

namespace harrow::sweep {

// What make_plan() does if the options have readings.
Plan plan_sweep(const Network& network, const ClusterProfile& profile, const PlanOptions& options,
                const std::stop_token& stop);

}  // namespace harrow::sweep
