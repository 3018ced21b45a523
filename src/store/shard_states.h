// What the holders of a capture say about their shards, and what follows for the capture.
#pragma once

#include <vector>

namespace harrow {

enum class ShardState {
  kThere,
  kLacking,  // Its holder answers that it has none, or only a damaged one.
  kSilent,
  kNotLive,  // So its holder was not asked.
};

using ShardStates = std::vector<ShardState>;  // By shard.

enum class CaptureHealth {
  kWhole,
  kWorn,        // Some shards are lost, or their holders do not answer.
  kOutOfReach,  // Too few could be read now, but holders that are not live may have enough.
  kLost,        // Too many holders answer that they lack theirs.
};

CaptureHealth health_of(const ShardStates& states);

// Whether so many are there that the capture can be read now.
bool is_readable(const ShardStates& states);

}  // namespace harrow
