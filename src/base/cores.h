// The processor cores that a thread may run on, by the system's numbers.
#pragma once

#include <span>
#include <vector>

namespace harrow {

// Ascending. Empty if the system will not say.
std::vector<unsigned> allowed_cores();

// Those that share the last cache of `core`, and that the first thread to ask was allowed. A thread
// can move between them at little cost.
std::span<const unsigned> cores_near(unsigned core);

// Keeps the calling thread, and any that it starts, on `cores`. This only tunes, so it does nothing
// if there are none, or if the system refuses them all.
void bind_thread(std::span<const unsigned> cores);

}  // namespace harrow
