// Decides how a job's rounding errors will be measured. See docs/accuracy.md.
#pragma once

#include "base/file.h"
#include "plan/plan.h"

namespace harrow {

enum class Verify { kIfAdvisable, kAlways };

// Reads the leaves, holding about 5 MiB at most. The same job always gets the same checks.
Checks choose_checks(const Plan& plan, const Path& leaf_file, Verify verify);

}  // namespace harrow
