// The forecast of one night. The allocator, the coordinators and their transactions are the real
// ones; the gangs are models. The clock moves in equal strides, and all follows from the scenario.
//
// It shares schedule/simulation/shell.h with the seeded simulator, which hunts for broken promises
// among a few nodes. This one loses no message, and asks only how long things take. See
// docs/capacity.md.
#pragma once

#include "forecast/job_run.h"

namespace harrow::forecast {

struct NightOutcome {
  std::vector<JobOutcome> jobs;  // By arrival. One that was refused is never done.
  Seconds length{};
  std::uint64_t failures = 0;
  Seconds longest_allocation{};  // One round of the allocator, by this machine's own clock.
};

// Throws Unavailable if the night does not end.
NightOutcome forecast_night(const Scenario& scenario, const std::vector<PlannedJob>& jobs);

}  // namespace harrow::forecast
