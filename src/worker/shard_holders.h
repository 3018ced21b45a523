// Which nodes a member offers its shards to, and in which order. Pure. The store takes the first
// that wire/placement.h allows.
#pragma once

#include <vector>

#include "base/ids.h"
#include "wire/address.h"

namespace harrow::schedule {

// Where it can, a gang keeps its checkpoints to itself, and disturbs no other job. One that is
// small, on few hosts or mostly in few racks borrows disks, so that they outlive a host or a rack.
bool borrows_disks(const std::vector<Peer>& members);

// `members` is by rank. `sample` is drawn at random from all nodes if the gang borrows disks, and
// is empty otherwise. A node may be named twice.
std::vector<Peer> shard_holders(const std::vector<Peer>& members, Rank rank, std::size_t section,
                                std::vector<Peer> sample);

}  // namespace harrow::schedule
