// What this machine offers, and how a process is set up to live within a memory cap on it.
#pragma once

#include <string>

#include "base/units.h"

namespace harrow {

std::string host_name();

// These respect the process's control groups, and the first its affinity.
unsigned usable_cores();
Bytes available_memory();
Bytes total_memory();

// A cap that the control groups would kill the process for using is lowered, with a warning.
Bytes within_group_limit(Bytes cap);

// The most that this process has held, less the files that it maps now.
Bytes peak_private_memory();

// What this system's libraries, and a node's later duties, hold beyond a plan's bound. Every bound
// that a user is shown includes it. Plans do not, so that they are the same on every system.
Bytes library_memory();

// Before any thread starts: ignores SIGPIPE, and raises the limit on descriptors.
void prepare_process();

// Before any thread starts: makes freed memory go back to the system, where the cap is read.
void tame_allocator();

// Gives back what a burst of small allocations left in the heap.
void release_free_memory();

}  // namespace harrow
