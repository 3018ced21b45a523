// How a process lives within its memory cap.
#pragma once

#include "base/units.h"

namespace harrow {

// A cap beyond what its control group has free becomes this part of that. The rest is for etcd and
// sockets.
inline constexpr double kShareOfGroupLimit = 0.8;

// Each arena keeps its own free memory, and glibc would make eight for each core.
inline constexpr int kMallocArenas = 2;
// Larger blocks get a mapping of their own, which `free` gives back at once.
inline constexpr int kMallocMapThreshold = 128 * KiB;
inline constexpr int kMallocTrimThreshold = 256 * KiB;
// The bound was fitted to Debian 12, with OpenSSL 3.0. On Debian 13 a node holds 1 to 2 MiB more,
// mostly for its connections to etcd (journal/decisions/memory-bound.md).
inline constexpr Bytes kNewerLibraryMemory = 2 * MiB;
// Nodes have also grown since then, voters most (journal/bugs/N466-bound-left-no-margin.md).
inline constexpr Bytes kLaterDutiesMemory = 2 * MiB;

}  // namespace harrow
