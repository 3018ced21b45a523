// Schedules that check the rule of docs/scheduling.md: a job that fits the sound nodes, and whose
// turn it is, advances within 60 s.
//
// Clients of up to three owners keep a small cluster full, while nodes fail and return. Their jobs
// are short or long, mispredicted, uneven in their steps, or unable to save. Whose turn it is, is
// worked out from the documented order and from what a status shows, not by the allocator's code.
#pragma once

#include <cstdint>

namespace harrow::simulation {

// Throws Bug at the first job that stands still for longer.
void run_busy_cluster_with_passing_faults(std::uint64_t seed);

}  // namespace harrow::simulation
