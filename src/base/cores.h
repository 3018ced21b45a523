// The processor cores that a thread may run on, by the system's numbers.
#pragma once

#include <span>
#include <vector>

#include "base/units.h"

namespace harrow {

// Ascending. Empty if the system will not say.
std::vector<unsigned> allowed_cores();

// Those that share the last cache of `core`, and that the first thread to ask was allowed. A thread
// can move between them at little cost.
std::span<const unsigned> cores_near(unsigned core);

// Keeps the calling thread, and any that it starts, on `cores`. This only tunes, so it does nothing
// if there are none, or if the system refuses them all.
void bind_thread(std::span<const unsigned> cores);

// Of the calling thread, so far. Both are zero if the kernel does not count them.
struct CoreTimes {
  Seconds running{};
  Seconds queued{};  // For a core.
};

CoreTimes core_times();

}  // namespace harrow
