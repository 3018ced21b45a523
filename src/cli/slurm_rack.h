// The rack that Slurm has put this process in.
#pragma once

#include <string>

namespace harrow {

// With a topology plugin, srun names the switches above a task's host, from the top down, as in
// "spine.leaf3.host17". All of that but the host is its rack. Empty if there are none.
std::string slurm_rack();

}  // namespace harrow
