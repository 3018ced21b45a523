// Carries out a review of a gang's shares: see dealer.h. Every member calls it at the same place
// between two operations. No value may lie on disk.
//
// Members own consecutive blocks, so new weights shift the borders between neighbours, and the
// blocks that a border passes change hands. A member takes one whenever it has room. That cannot
// deadlock: all blocks cross a border in the same direction, so nobody waits in a circle, and a
// member that has nothing more to send has room for all of its new share.
#pragma once

#include "execute/context.h"

namespace harrow {

// Without its room.
Effort effort_of(const Context& context);

// Returns whether the block map has changed.
bool review_shares(Context& context);

}  // namespace harrow
