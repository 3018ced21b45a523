// The ledger's tunables. None of the times bears on safety: a wrong one costs only time.
#pragma once

#include "base/units.h"

namespace harrow {

// A transaction's limits. etcd's defaults (128 and 1.5 MiB) are too small to lend 1,000 nodes.
inline constexpr std::size_t kMaxOperations = 4096;
inline constexpr Bytes kMaxTransactionBytes = 4 * MiB;

// How long one call keeps trying. It outlasts an election, which takes one to two seconds.
inline constexpr Seconds kLedgerPatience{5};

// The pause before background work that failed is tried again.
inline constexpr Seconds kRetryInterval{0.25};

}  // namespace harrow
