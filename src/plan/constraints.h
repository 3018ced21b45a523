// What a job's plan must respect beside the user's options, because of what has befallen the job.
// A job's first plan has none. They are stored in the ledger, so fields are only added.
#pragma once

#include <cstdint>
#include <optional>

#include "plan/checks.h"

namespace harrow {

struct PlanConstraints {
  // No tensor is split with rounding, and no exchange sends fewer bits than a double has.
  bool exact = false;
  bool wide = false;      // It computes in wide numbers, since doubles have lost their digits.
  double most_flops = 0;  // Of one run, unless it is 0.
  bool unproved = false;  // No proof is tried, since one has missed and left a doubt.

  bool operator==(const PlanConstraints&) const = default;
};

// Whether a plan with these would be worth making, for a result of this accuracy. Wide numbers have
// the range of doubles, and so cure no underflow.
inline bool may_cure(const PlanConstraints& constraints, const Accuracy& accuracy) {
  const Inexactness cause = accuracy.any_inexactness();
  return constraints.wide ? cause == Inexactness::kCancellation : cause != Inexactness::kNone;
}

// Whether a plan took shortcuts that often leave a doubt. Nearly every other one may go on in wide
// numbers or without its proof, but hardly any does.
inline bool may_well_begin_again(const std::optional<PlanConstraints>& if_in_doubt) {
  return if_in_doubt && !if_in_doubt->wide && !if_in_doubt->unproved;
}

}  // namespace harrow
