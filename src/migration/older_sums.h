// Which sums that nodes of format 7 made must be computed again. journal/bugs has their faults, as
// A1, A2, A3, A11 and N1003. A plan does not show its format, so later nodes vouch for their own
// sums.
#pragma once

#include <functional>

#include "plan/plan.h"

namespace harrow {

// Whether such nodes may have run the plan, and got some plans of its kind wrong.
bool is_unsafe_on_older_nodes(const Plan& plan);

// Of such a plan: whether their sums may be wrong, and no check show it.
bool may_hide_older_faults(const Plan& plan, const std::function<LeafFile()>& leaves);

// Of such a plan: whether they checked its samples less well than is promised.
bool has_weakly_checked_samples(const Plan& plan);

}  // namespace harrow
