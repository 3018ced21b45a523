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

// Whether a member and its coordinator, out of touch for `silence`, have lost each other. While the
// member exchanges bytes with its peers the gang is getting on, so they wait longer. But not for
// ever: without its reports no checkpoint counts.
inline bool is_given_up(Seconds silence, Seconds silence_among_peers, Seconds limit) {
  return silence >= (silence_among_peers >= limit ? limit : limit + kGraceWhilePeersHear);
}

}  // namespace harrow::schedule
