// Schedules in which endless jobs fill a cluster, and one or two nodes then fail for good.
#pragma once

#include <cstdint>

namespace harrow::simulation {

// Throws Bug unless all of these hold:
//   - The struck jobs go on within 60 s, if the sound nodes can hold them together.
//   - The cluster comes to rest: in the end each job either keeps going or keeps waiting.
//   - A job that then waits would not fit beside the others.
void run_full_cluster_with_lasting_faults(std::uint64_t seed);

}  // namespace harrow::simulation
