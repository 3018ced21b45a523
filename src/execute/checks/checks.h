// Decides how a job's rounding errors will be measured. See docs/accuracy.md.
#pragma once

#include "base/file.h"
#include "plan/plan.h"

namespace harrow {

enum class Verify { kIfAdvisable, kAlways };

// Reads the leaves, holding about 5 MiB at most. The same job always gets the same checks.
Checks choose_checks(const Plan& plan, const Path& leaf_file, Verify verify);

// Whether moving the leaves by a rounding takes no promise away: the network is complex, so no
// complex step sees all its losses, and it does not look suspect. `path` is any fair order of it.
bool may_round_leaves(const Network& network, const SsaPath& path, const Path& leaf_file);

// Checks::error_factor for a job in which so many tensors were split, with changes of this sum.
double error_factor_for(std::size_t tensors_split, double total_change);

}  // namespace harrow
