// A large cluster has large gangs on crowded machines, where a call may wait seconds for its turn.
// So silence means less there. See journal/busy-members.md.
#pragma once

#include <algorithm>

#include "schedule/tunables.h"

namespace harrow::schedule {

// `limit` is that of a small cluster.
inline Seconds patient(Seconds limit, std::size_t cluster_size) {
  return limit * std::clamp(cluster_size / kNodesAtLeastPatience, 1.0, kMostPatience);
}

}  // namespace harrow::schedule
