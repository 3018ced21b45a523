// When a member and its coordinator have lost each other. Both apply this one rule. See
// journal/decisions/busy-members.md.
#pragma once

#include "schedule/tunables.h"

namespace harrow::schedule {

// Whether a member and its coordinator, out of touch for `silence`, have lost each other. While the
// member exchanges bytes with its peers the gang is getting on, so they wait longer. But not for
// ever: without its reports no checkpoint counts.
inline bool is_given_up(Seconds silence, Seconds silence_among_peers, Seconds limit) {
  return silence >= (silence_among_peers >= limit ? limit : limit + kGraceWhilePeersHear);
}

}  // namespace harrow::schedule
