// The mirror in stored plans of format 7, which had two faults: journal/bugs has A1 and A11.
#pragma once

#include "plan/plan.h"

namespace harrow {

// A planner of format 7 could halve a symmetric network that is no norm, or make it real, and no
// later run would show it. The second throws Refused for such a plan, and reads the leaves only if
// the first holds.
bool may_have_unsound_mirror(const Plan& plan);
void require_sound_mirror(const Plan& plan, const LeafFile& leaf_file);

}  // namespace harrow
