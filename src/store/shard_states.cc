#include "store/shard_states.h"

#include <algorithm>

#include "store/shards/shard_code.h"

namespace harrow {
namespace {

std::size_t count(const ShardStates& states, ShardState state) {
  return std::ranges::count(states, state);
}

}  // namespace

CaptureHealth health_of(const ShardStates& states) {
  const std::size_t lacking = count(states, ShardState::kLacking);
  if (count(states, ShardState::kThere) == states.size()) return CaptureHealth::kWhole;
  if (lacking > store::kParityShards) return CaptureHealth::kLost;
  const bool too_few = lacking + count(states, ShardState::kNotLive) > store::kParityShards;
  return too_few ? CaptureHealth::kOutOfReach : CaptureHealth::kWorn;
}

bool is_readable(const ShardStates& states) {
  return count(states, ShardState::kThere) + store::kParityShards >= states.size();
}

}  // namespace harrow
