#include "schedule/coordinator/weights.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace harrow::schedule {
namespace {

constexpr int kBisections = 48;  // Enough to tell one block from the next, at any speeds.

// Whole blocks: with a few to each member, parts in exact proportion would round badly.
Weights weights_within(double time, const Rooms& rooms,
                       const std::vector<MemberCapacity>& capacities) {
  Weights weights;
  for (const MemberCapacity& capacity : capacities) {
    const std::uint64_t blocks = std::min<double>(time / capacity.slowness, rooms.blocks);
    weights.push_back(std::min(capacity.room, blocks * (rooms.whole / rooms.blocks)));
  }
  return weights;
}

}  // namespace

// A member's part is its weight over the total. That is within its room, since the weight is and
// the total is at least the whole.
Weights choose_weights(const Rooms& rooms, const std::vector<MemberCapacity>& capacities) {
  const auto is_ordinary = [&](const MemberCapacity& capacity) {
    return capacity.slowness == capacities.front().slowness &&
           capacity.room * capacities.size() >= rooms.whole;
  };
  if (std::ranges::all_of(capacities, is_ordinary)) return Weights(capacities.size(), 1);

  double too_short = 0;
  double enough =
      (rooms.blocks + 1) * std::ranges::max(capacities, {}, &MemberCapacity::slowness).slowness;
  for (int i = 0; i < kBisections; ++i) {
    const double time = std::midpoint(too_short, enough);
    const Weights weights = weights_within(time, rooms, capacities);
    (std::reduce(weights.begin(), weights.end()) >= rooms.whole ? enough : too_short) = time;
  }
  Weights weights = weights_within(enough, rooms, capacities);
  for (std::uint64_t& weight : weights) weight = std::max<std::uint64_t>(weight, 1);
  return weights;
}

double time_for_blocks(const Rooms& rooms, const std::vector<MemberCapacity>& capacities,
                       const Weights& weights) {
  const BlockMap block_map(weights);
  double longest = 0;
  for (Rank rank = 0; rank < block_map.size(); ++rank) {
    longest =
        std::max(longest, block_map.owned(rank, rooms.blocks).size() * capacities[rank].slowness);
  }
  return longest;
}

}  // namespace harrow::schedule
