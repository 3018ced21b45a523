// When a transfer is worth trying elsewhere. A node with a slow disk is never silent for long: it
// trickles. So a transfer is also held to a least rate. That only brings in another node, and never
// ends a transfer that nobody else could take over: on a slow network they all trickle.
#pragma once

#include "store/tunables.h"
#include "wire/http_client.h"

namespace harrow::store {

// Its silence; or, if that is more, how far it is behind the least rate, less a grace.
inline Seconds lag(const HttpBatch& batch, HttpBatch::Tag tag) {
  return std::max(batch.silence(tag), batch.behind(tag, kTrickleRate) - kTrickleGrace);
}

}  // namespace harrow::store
