// A guard for calls into libraries that use AVX and do not clean up after themselves.
#pragma once

namespace harrow {

// xxHash 0.8.1 and ISA-L 2.30 return with the upper halves of the vector registers still in use.
// Intel's processors then stall whenever the thread changes between SSE code, such as ours, and AVX
// code, such as the C library's log2(). That lasts until the halves are cleared, and made the
// planner's annealing three times as slow. Declare one of these before such a call.
struct VectorStateGuard {
  ~VectorStateGuard();  // Clears them.
};

}  // namespace harrow
