// Reads whole stripes of one capture from its holders, straight into the caller's memory.
//
// Each of a stripe's cells is filled from one shard: its own if that holder is well, a parity shard
// otherwise. So reading around a loss moves no more bytes than a plain read, and needs no buffer.
#pragma once

#include <set>

#include "store/shards/shard_code.h"

namespace harrow::store {

// What a reader knows about the cluster.
struct Holders {
  std::map<NodeId, Address> live;
  std::set<NodeId> suspect;  // Failed or fell silent earlier, so they are asked last.
  std::set<NodeId> slow;     // Trickled, so they are asked just before those.
};

struct StripeRequest {
  const ShardCode& code;
  const CapturePlacement& placement;
  std::uint64_t first_stripe = 0;
  std::span<std::byte> into;  // Whole stripes.
};

// Throws Unavailable.
void fetch_stripes(HttpClient& client, Holders& holders, const StripeRequest& request,
                   std::stop_token stop);

}  // namespace harrow::store
