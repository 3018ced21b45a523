#include "plan/weights.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "plan/geometry.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"

namespace harrow {
namespace {

constexpr int kBisections = 48;  // Enough to tell one block from the next, at any speeds.

// Whole blocks: with a few to each member, parts in exact proportion would round badly.
Weights weights_within(double time, ShareUnits units,
                       const std::vector<MemberCapacity>& capacities) {
  Weights weights;
  for (const MemberCapacity& capacity : capacities) {
    const std::uint64_t blocks = std::min<double>(time / capacity.slowness, units.blocks);
    weights.push_back(std::min(capacity.room, blocks * (units.whole / units.blocks)));
  }
  return weights;
}

}  // namespace

// A member's part is its weight over the total. That is within its room, since the weight is and
// the total is at least the whole.
Weights choose_weights(ShareUnits units, const std::vector<MemberCapacity>& capacities) {
  const auto is_ordinary = [&](const MemberCapacity& capacity) {
    return capacity.slowness == capacities.front().slowness &&
           capacity.room * capacities.size() >= units.whole;
  };
  if (std::ranges::all_of(capacities, is_ordinary)) return Weights(capacities.size(), 1);

  double too_short = 0;
  double enough =
      (units.blocks + 1) * std::ranges::max(capacities, {}, &MemberCapacity::slowness).slowness;
  for (int i = 0; i < kBisections; ++i) {
    const double time = std::midpoint(too_short, enough);
    const Weights weights = weights_within(time, units, capacities);
    (std::reduce(weights.begin(), weights.end()) >= units.whole ? enough : too_short) = time;
  }
  Weights weights = weights_within(enough, units, capacities);
  for (std::uint64_t& weight : weights) weight = std::max<std::uint64_t>(weight, 1);
  return weights;
}

double time_for_blocks(ShareUnits units, const std::vector<MemberCapacity>& capacities,
                       const Weights& weights) {
  const BlockMap block_map(weights);
  double longest = 0;
  for (Rank rank = 0; rank < block_map.size(); ++rank) {
    longest =
        std::max(longest, block_map.owned(rank, units.blocks).size() * capacities[rank].slowness);
  }
  return longest;
}

std::uint64_t usual_blocks(const Program& program) {
  std::map<std::uint64_t, double> elements{{1, 0}};
  for (const Operation& operation : program.operations) {
    for (const ValueId id : results_of(operation)) {
      if (!program.values[id].blocked()) continue;
      const double size = whole_elements(program.values[id]);
      elements[volume(worked_blocks(program, operation))] += size * operation.steps;
    }
  }
  return std::ranges::max_element(elements, {}, [](auto& entry) { return entry.second; })->first;
}

std::uint64_t largest_room(const Program& program, Bytes allowance, std::uint64_t whole,
                           std::uint64_t fits, std::uint64_t most, double precision) {
  const auto would_fit = [&](std::uint64_t room) {
    return bound_memory(program, BlockShare{room, whole}).total() <= allowance;
  };
  if (fits >= most || would_fit(most)) return std::max(fits, most);
  while (most - fits > std::max(1.0, precision * most)) {
    const std::uint64_t middle = std::midpoint(fits, most);
    (would_fit(middle) ? fits : most) = middle;
  }
  return fits;
}

}  // namespace harrow
