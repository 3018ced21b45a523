// A large cluster runs more jobs at once on the same five voters, so each does its routine work
// with the ledger less often. See journal/ledger-under-load.md.
#pragma once

#include <algorithm>

#include "ledger/tunables.h"

namespace harrow {

// `interval` is that of a small cluster.
inline Seconds paced(Seconds interval, std::size_t cluster_size) {
  return interval * std::clamp(cluster_size / kNodesAtFullPace, 1.0, kSlowestPace);
}

}  // namespace harrow
