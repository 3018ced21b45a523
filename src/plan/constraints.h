// What a job's plan must respect beside the user's options, because of what has befallen the job.
// A job's first plan has none. They are stored in the ledger, so fields are only added.
#pragma once

namespace harrow {

struct PlanConstraints {
  // No tensor is split with rounding, and no exchange sends fewer bits than a double has.
  bool exact = false;

  bool operator==(const PlanConstraints&) const = default;
};

}  // namespace harrow
