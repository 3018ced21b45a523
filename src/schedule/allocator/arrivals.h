// A night's jobs may be submitted together, and are then accepted seconds apart. If the first took
// all idle nodes, each later one would wait while it saved, stopped and restored. So a new job
// leaves room for the large submissions that are still being planned.
// See journal/decisions/the-start-of-a-night.md.
#pragma once

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

// A search gets its time in proportion to its job's run, so one that lasts this long is of a job
// that may want many nodes. The first job of a night was accepted 0.3 s after the next arrived.
inline constexpr Seconds kLeastPlanningOfLargeJob{0.1};
// A job leaves room only for this long after it was accepted, however many submissions follow.
inline constexpr Seconds kLongestWaitForArrivals{45};
// Further submissions may be on their way, or wait for a planner. Too few nodes cost only the job
// itself a regrouping, while too many also keep another job waiting for that.
inline constexpr std::size_t kSharesPerArrival = 2;

// The submissions that are still being planned.
std::size_t count_arrivals(const std::vector<Applicant>& jobs, const Loans& before,
                           const Planners& planners);

// Lowers the targets of new jobs, but never below what they need or hold. A job whose user has
// chosen the size of its gang gets that, if so many are free.
void leave_room_for_arrivals(std::vector<Applicant>& jobs, const Loans& before, std::size_t nodes,
                             const Planners& planners);

}  // namespace harrow::schedule
