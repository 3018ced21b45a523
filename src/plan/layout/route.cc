#include "plan/layout/route.h"

#include <algorithm>
#include <ranges>

#include "plan/geometry.h"
#include "plan/layout/block_modes.h"
#include "plan/layout/reorder.h"
#include "plan/layout/tunables.h"
#include "tensor/tunables.h"

namespace harrow::layout {
namespace {

// The step that finishes a split sum stays first, where a phase has a place for it.
std::span<StemStep> movable_steps(Stem& stem) {
  const bool sums_first = !stem.steps.empty() && stem.steps.front().operand == kNoNode;
  return std::span(stem.steps).subspan(sums_first ? 1 : 0);
}

std::vector<Segment> order_and_cut(Stem& stem, const StemEnds& ends, const Limits& limits,
                                   const GangRates& rates) {
  const double widest = std::ranges::max(sizes_along(elements_of(stem.start), stem.steps));
  const double block = limits.usual_block(widest);
  std::vector<double> capacities;
  if (widest > block) capacities = {std::max(block, widest / rates.gang_size()), block};
  if (std::min(widest, block) > kTileElements) capacities.push_back(kTileElements);
  gather_local_steps(movable_steps(stem), capacities);
  return find_phases(stem, ends, limits, rates);
}

// Adds the segments without steps that must come between the last one and `block_modes`.
void add_hops(std::vector<Segment>& segments, const Modes& block_modes, const Limits& limits) {
  if (segments.empty()) return;
  const std::uint32_t place = segments.back().end;
  for (Modes& hop : hops_between(segments.back().block_modes, block_modes, limits)) {
    segments.push_back({place, place, std::move(hop)});
  }
}

// An exchange can deliver any block modes, but only a phase that has them can cut a replicated
// value or join the pieces of a block.
void add_delivery(std::vector<Segment>& segments, const Demand& demand, const Limits& limits) {
  if (demand.kind == Demand::Kind::kAny || demand.block_modes.empty()) return;
  add_hops(segments, demand.block_modes, limits);
  const Segment& last = segments.back();
  const bool exact = demand.kind == Demand::Kind::kExact;
  const bool in_pieces = !without(last.block_modes, demand.block_modes).empty();
  if (last.block_modes.empty() || (exact && in_pieces)) {
    segments.push_back({last.end, last.end, demand.block_modes});
  }
}

// The modes that live longest vary fastest: they are the spectators of the next steps, which the
// kernel wants in its lanes.
Value value_between(const Modes& phase, const Modes& next, const StemCursor& cursor) {
  Modes modes;
  modes.reserve(cursor.live().size());
  for (const LiveMode& live : std::views::reverse(cursor.live())) modes.push_back(live.mode);

  Value value;
  if (!phase.empty()) value.block_modes = next;
  const Modes leading = phase.empty() ? shared_with(next, modes) : without(phase, next);
  value.modes = followed_by(leading, without(without(modes, leading), value.block_modes));
  value.modes.shrink_to_fit();
  if (value.blocked()) value.piece_modes = static_cast<std::uint32_t>(leading.size());
  return value;
}

double piece_elements(const Value& value) {
  return elements_of({value.modes.begin() + value.piece_modes, value.modes.end()});
}

// In a full pool a block's output goes into the holes that its input leaves. A piece that is larger
// than those would be scattered, and copied twice. A block crosses a valley at once, so there the
// holes are those of the tensor before it.
void fit_pieces_to_holes(std::span<Value> values, bool crosses_valleys) {
  const auto elements = [](const Value& value) {
    return elements_of(value.block_modes) * elements_of(value.modes);
  };
  double widest = 0;
  for (const Value& value : values) widest = std::max(widest, elements(value));
  for (std::size_t i = 1; i < values.size(); ++i) {
    const bool after_valley = crosses_valleys && i > 1 &&
                              values[i - 1].block_modes == values[i - 2].block_modes &&
                              elements(values[i - 1]) <= kValleyShare * elements(values[i - 2]);
    const Value& input = values[after_valley ? i - 2 : i - 1];
    Value& result = values[i];
    if (!input.blocked() || !result.blocked() || elements(input) < kFullShare * widest) continue;
    const double most = std::max(kUncutPieceElements, piece_elements(input));
    while (piece_elements(result) > most &&
           piece_elements(result) / result.modes[result.piece_modes].size >= kLeastCutElements) {
      ++result.piece_modes;
    }
  }
}

std::vector<Value> lay_out_results(const Stem& stem, const std::vector<Segment>& segments,
                                   const Demand& demand, const Limits& limits) {
  StemCursor cursor(stem);
  std::vector<Value> results;
  for (std::size_t i = 0; i < segments.size(); ++i) {
    const Modes& own = segments[i].block_modes;
    const Modes& last = demand.kind == Demand::Kind::kAny ? own : demand.block_modes;
    cursor.advance_to(segments[i].end);
    results.push_back(
        value_between(own, i + 1 < segments.size() ? segments[i + 1].block_modes : last, cursor));
  }
  const bool exact = demand.kind == Demand::Kind::kExact;
  fit_pieces_to_holes(std::span(results).first(results.size() - exact),
                      limits.valleys != Limits::Valleys::kAll);
  for (Value& result : results) {
    if (result.blocked()) put_tile_beside_lanes(result, limits.lanes);
  }
  if (exact) results.back().modes = demand.modes;
  return results;
}

}  // namespace

// Next to the lanes go the modes that are summed first. A tile then reads long stretches of each
// piece, and not single lines that are a power of two apart, and so crowd each other out of caches.
void put_tile_beside_lanes(Value& value, std::uint64_t lanes) {
  const auto piece = value.modes.begin() + value.piece_modes;
  auto in_lanes = value.modes.end();
  for (std::uint64_t taken = 1;
       in_lanes != piece && taken % lanes != 0 && taken < kRaggedLaneRows * lanes / 2;) {
    taken *= (--in_lanes)->size;
  }
  std::reverse(piece, in_lanes);
}

Route find_route(Stem& stem, const std::optional<Modes>& start, const Demand& demand,
                 const Limits& limits, const GangRates& rates) {
  StemEnds ends{.start = start};
  if (demand.kind != Demand::Kind::kAny) ends.finish = demand.block_modes;
  std::vector<Segment> phases = order_and_cut(stem, ends, limits, rates);

  Route route;
  if (start) {
    route.start_block_modes = *start;
    const bool served =
        demand.kind != Demand::Kind::kExact && ends.finish.value_or(*start) == start;
    if (phases.empty() && served) return route;
    if (phases.empty() || phases[0].block_modes != start) route.segments.push_back({0, 0, *start});
  } else if (elements_of(stem.start) > limits.operand) {
    route.start_block_modes = phases.at(0).block_modes;
  }

  for (Segment& phase : phases) {
    add_hops(route.segments, phase.block_modes, limits);
    route.segments.push_back(std::move(phase));
  }
  add_delivery(route.segments, demand, limits);
  route.results = lay_out_results(stem, route.segments, demand, limits);
  return route;
}

}  // namespace harrow::layout
