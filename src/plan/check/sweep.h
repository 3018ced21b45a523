// The part of check_plan() for a sweep: see plan/sweep/readings.h.
#pragma once

#include "plan/plan.h"

namespace harrow::plan_check {

// That each output is made of its reading's leaves, and of all the trunk before them, once each.
// The operations must have been checked.
void check_sweep(const Plan& plan);

}  // namespace harrow::plan_check
