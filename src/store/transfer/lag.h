// When a transfer is worth trying elsewhere. A node with a slow disk is never silent for long: it
// trickles. So a transfer is also held to a least rate. That only brings in another node, and never
// ends a transfer that nobody else could take over: on a slow network they all trickle.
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
