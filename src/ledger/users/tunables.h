// Figures of the limits on what a user keeps: see storage.h and ledger_share.h.
#pragma once

#include "base/units.h"

namespace harrow {

// A user who holds less than one part in so many of the disks is not counted afresh.
inline constexpr Bytes kUsersOfUncountedStorage = 256;
// Well within what one transaction may read.
inline constexpr std::size_t kJobsPerStorageRead = 64;

// At most what a finished job takes of etcd's database, with a result that lies there, and a call.
inline constexpr Bytes kLedgerBytesPerJob = 8 * KiB;
inline constexpr Bytes kLedgerBytesPerCall = 512;
// A user's share of the ledger is a multiple of one part in so many.
inline constexpr Bytes kLedgerShareSteps = 64;

}  // namespace harrow
