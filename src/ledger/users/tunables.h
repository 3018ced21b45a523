// Figures of the limit on what a user keeps on the disks: see storage.h.
#pragma once

#include "base/units.h"

namespace harrow {

// A user who holds less than one part in so many of the disks is not counted afresh.
inline constexpr Bytes kUsersOfUncountedStorage = 256;
// Well within what one transaction may read.
inline constexpr std::size_t kJobsPerStorageRead = 64;

}  // namespace harrow
