// The plans that this process has made, so that a loop over values is planned once.
#pragma once

#include "plan/plan.h"

namespace harrow::library {

// As make_plan(). For any thread.
Plan recent_or_new_plan(const Network& network, const ClusterProfile& profile,
                        const PlanOptions& options, const std::stop_token& stop);

// As rough_plan().
RoughPlan recent_or_new_rough_plan(const Network& network, const ClusterProfile& profile,
                                   const PlanOptions& options, const std::stop_token& stop);

}  // namespace harrow::library
