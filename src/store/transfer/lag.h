// Decides when a transfer is slow enough to be hedged, which means started on a second node as
// well. A node with a slow disk is never silent for long: it sends a trickle. So besides its
// silence, a transfer is measured against a least rate. Lagging only brings in a *rival*, and never
// ends the transfer, since on a slow network every node would lag.
#pragma once

#include <algorithm>
#include <ranges>

#include "store/tunables.h"
#include "wire/http_client.h"

namespace harrow::store {

// Its silence; or, if that is more, how far it is behind the least rate, less a grace.
inline Seconds lag(const HttpBatch& batch, HttpBatch::Tag tag) {
  return std::max(batch.silence(tag), batch.behind(tag, kTrickleRate) - kTrickleGrace);
}

// Rivals are judged by the best of them. With none, both of these are Seconds::max().
inline Seconds least_lag(const HttpBatch& batch, const std::ranges::range auto& rivals) {
  Seconds least = Seconds::max();
  for (const HttpBatch::Tag tag : rivals) least = std::min(least, lag(batch, tag));
  return least;
}

inline Seconds least_silence(const HttpBatch& batch, const std::ranges::range auto& rivals) {
  Seconds least = Seconds::max();
  for (const HttpBatch::Tag tag : rivals) least = std::min(least, batch.silence(tag));
  return least;
}

}  // namespace harrow::store
