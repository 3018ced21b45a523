// Checks a plan against every rule in program.h, and that its program computes its network.
//
// It shares no reasoning with the layout stage: it only follows the modes through the operations.
// A plan that passes loads each leaf once, sums each mode once and only when no other tensor still
// has it, and keeps its values within the planned memory without overlap.
#pragma once

#include "plan/plan.h"

namespace harrow {

// Throws Corrupt, naming the rule that is broken. Safe on any decoded bytes.
void check_plan(const Plan& plan);

}  // namespace harrow
