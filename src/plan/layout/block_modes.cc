#include "plan/layout/block_modes.h"

#include <algorithm>

#include "plan/cost/gang_rates.h"
#include "plan/geometry.h"
#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

bool has(const Blocking& blocking, LiveMode mode) {
  return std::ranges::find(blocking, mode) != blocking.end();
}

// Staying modes first, then arriving ones by falling lifetime.
Blocking select(const Blocking& previous, std::span<const LiveMode> spectators, BlockingGoal goal) {
  Blocking chosen;
  double blocks = 1;
  const auto consider = [&](LiveMode live) {
    if (blocks >= goal.blocks || live.until < goal.end || has(chosen, live)) return;
    chosen.push_back(live);
    blocks *= live.mode.size;
  };
  for (LiveMode live : previous) consider(live);
  for (LiveMode live : spectators) consider(live);

  // With mixed sizes, the last mode may have made an earlier one needless.
  for (std::size_t i = chosen.size(); i-- > 0;) {
    if (blocks / chosen[i].mode.size < goal.blocks) continue;
    blocks /= chosen[i].mode.size;
    chosen.erase(chosen.begin() + i);
  }
  return chosen;
}

}  // namespace

Blocking choose_blocking(const Blocking& previous, std::span<const LiveMode> spectators,
                         BlockingGoal goal) {
  const Blocking chosen = select(previous, spectators, goal);
  auto arriving = std::ranges::find_if(chosen, [&](LiveMode live) { return !has(previous, live); });
  Blocking placed;
  for (LiveMode live : previous) {
    if (has(chosen, live)) {
      placed.push_back(live);
    } else if (arriving != chosen.end()) {
      placed.push_back(*arriving++);
    }
  }
  placed.insert(placed.end(), arriving, chosen.end());
  return placed;
}

Blocking rank_blocking(Blocking previous, std::span<const LiveMode> spectators, BlockingGoal goal) {
  std::ranges::stable_sort(previous, std::greater(), &LiveMode::until);
  Blocking chosen = select(previous, spectators, goal);
  std::ranges::stable_sort(chosen, std::greater(), &LiveMode::until);
  return chosen;
}

double most_pieces(double from_blocks, double to_blocks, const Limits& limits) {
  return std::max(limits.pieces, kPiecesAlwaysAllowed * std::max(from_blocks, to_blocks));
}

std::vector<Modes> hops_between(Modes from, const Modes& to, const Limits& limits) {
  const double blocks = std::max(elements_of(from), elements_of(to));
  const double most = most_pieces(elements_of(from), elements_of(to), limits);
  std::vector<Modes> hops;
  while (count_pieces(from, to) > most) {
    // Brings in the target's leading modes first, so that only the first hop crosses the gang.
    Modes hop;
    bool progressed = false;
    for (Mode mode : to) {
      if (!contains(from, mode)) {
        if (progressed && count_pieces(from, hop) * mode.size > most) continue;
        progressed = true;
      }
      hop.push_back(mode);
    }
    if (hop.size() == to.size()) break;
    for (Mode mode : without(from, to)) {
      if (elements_of(hop) < blocks) hop.push_back(mode);
    }
    hops.push_back(hop);
    from = std::move(hop);
  }
  return hops;
}

}  // namespace harrow::layout
