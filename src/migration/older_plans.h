// The plans of formats 6 and 7 that this release does not run. Their jobs have no submission, so
// the new plan is made from the old one, and from its leaves. Every other plan goes on as it is.
#pragma once

#include <functional>

#include "base/error.h"
#include "plan/plan.h"

namespace harrow {

// Whether it has a run in single precision, a check that took care in only some sums, or no check
// of a real form that may lose digits.
bool is_outdated(const Plan& plan);

class OutdatedPlan : public Unavailable {
 public:
  OutdatedPlan() : Unavailable("this release does not run its plan, which an earlier one made") {}
};

// Throws Refused if the stored network may be wrong, and otherwise OutdatedPlan if it is outdated.
// Few plans need their leaves for that.
void require_runnable(const Plan& plan, const std::function<LeafFile()>& leaves);

// The same program, with this release's checks. It has no more runs than its disks were known to
// hold, or else the fewest that make a check.
Plan brought_up_to_date(Plan plan, const LeafFile& leaf_file);

}  // namespace harrow
