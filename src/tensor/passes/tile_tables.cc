#include "tensor/passes/tile_tables.h"

#include <ranges>

#include "tensor/tile_fit.h"

namespace harrow {
namespace {

// The last modes, as few as have `elements` between them.
Modes innermost(const Modes& modes, std::uint64_t elements) {
  auto first = modes.end();
  for (std::uint64_t taken = 1; first != modes.begin() && taken < elements;) {
    taken *= (--first)->size;
  }
  return {first, modes.end()};
}

// The spectators that stay outside the tile. The others ride along in it, to fill whole cache lines
// of the output and to make a small tile worth starting.
Modes outer_spectators(const PassPlan& plan, const Modes& input, const Layout* output) {
  TileFit fit(input);
  Modes outer = input;
  for (const RunStep& step : plan.steps) {
    fit.add(step.operand, step.summed);
    std::erase_if(outer, [&](Mode mode) { return contains(step.operand, mode); });
  }
  const Modes lanes = innermost(outer, kLanes);
  std::uint64_t rows = fit.rows();
  const auto take_in = [&](const Modes& wanted, std::uint64_t most_rows) {
    for (Mode mode : wanted | std::views::reverse) {
      if (!contains(outer, mode) || contains(lanes, mode)) continue;
      if (rows * mode.size > std::min(most_rows, plan.tile_rows)) return;
      if (lane_use(volume(outer) / mode.size) < 0.95) return;
      rows *= mode.size;
      std::erase(outer, mode);
    }
  };
  if (output) take_in(innermost(output->modes, kStretchElements), kTileRows);
  take_in(input, kFilledTileRows);
  return outer;
}

// The offset in the layout of each choice of the modes' digits.
template <typename Offset>
std::vector<Offset> offsets_of(const Modes& modes, const Layout& layout) {
  std::vector<Offset> offsets(volume(modes));
  std::size_t filled = 1;
  for (Mode mode : modes | std::views::reverse) {
    const Location stride = layout.stride(mode);
    for (std::size_t i = filled; i < filled * mode.size; ++i) {
      offsets[i] = offsets[i - filled] + stride;
    }
    filled *= mode.size;
  }
  return offsets;
}

RowPlaces places_of(const Layout& tile, const Layout& tensor) {
  const auto table = [&](const Modes& modes) {
    const Loops loops = loops_over(modes, {&tensor, &tile});
    std::vector<RowPlace> places(volume(modes));
    for (Odometer at(loops); RowPlace & place : places) {
      place = {at[0], at[1]};
      at.advance();
    }
    return places;
  };
  const Modes modes = shared_with(tensor.modes, tile.modes);
  const Modes inner = innermost(modes, 64);
  return {table(without(modes, inner)), table(inner)};
}

Layout layout_before(const StepModes& step) {
  return Layout::dense(followed_by(followed_by(step.batch, step.rest), step.summed));
}

TileStep tables_of(const RunStep& step, const StepModes& modes, const Layout& next) {
  const Layout operand{step.operand, step.strides};
  const Modes columns = shared_with(next.modes, modes.fresh);
  return {.inner = volume(modes.summed),
          .batch_rows = offsets_of<std::uint16_t>(modes.batch, next),
          .group_rows = offsets_of<std::uint16_t>(modes.rest, next),
          .column_rows = offsets_of<std::uint16_t>(columns, next),
          .operand = loops_over(followed_by(modes.batch, columns), {&operand}),
          .inner_offsets = offsets_of<Location>(modes.summed, operand)};
}

}  // namespace

TileTables::TileTables(const PassPlan& plan, Layout& layout, const Layout* output) {
  const Modes outer = outer_spectators(plan, layout.modes, output);
  std::vector<StepModes> modes;
  modes.reserve(plan.steps.size());
  Modes in_tile = without(layout.modes, outer);
  for (const RunStep& step : plan.steps) {
    const StepModes& added = modes.emplace_back(in_tile, step.operand, step.summed);
    in_tile = followed_by(followed_by(added.batch, added.rest), added.fresh);
  }

  // Left to itself, a pass writes each tile in one stretch.
  const Modes lanes = innermost(outer, kLanes);
  Layout result =
      output ? *output
             : Layout::dense(followed_by(followed_by(without(outer, lanes), in_tile), lanes));
  Layout tile = Layout::dense(in_tile);
  output_rows = places_of(tile, result);
  steps.resize(plan.steps.size());
  for (std::size_t i = steps.size(); i-- > 0;) {
    steps[i] = tables_of(plan.steps[i], modes[i], tile);
    tile = layout_before(modes[i]);
  }
  input_rows = places_of(tile, layout);
  spectators = loops_over(outer, {&layout, &result});
  layout = std::move(result);
}

Bytes TileTables::table_bytes() const {
  Bytes bytes = heap_bytes(spectators) + heap_bytes(steps);
  for (const RowPlaces* places : {&input_rows, &output_rows}) {
    bytes += heap_bytes(places->outer) + heap_bytes(places->inner);
  }
  for (const TileStep& step : steps) {
    bytes += heap_bytes(step.batch_rows) + heap_bytes(step.group_rows) +
             heap_bytes(step.column_rows) + heap_bytes(step.operand) +
             heap_bytes(step.inner_offsets);
  }
  return bytes;
}

}  // namespace harrow
