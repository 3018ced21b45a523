#include "tensor/passes/tile_tables.h"

#include <ranges>

#include "tensor/passes/tile_fit.h"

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

// The modes of `rest` that vary within a chunk, where each group has a row for each of `copied`.
Modes chunk_modes(const Modes& rest, const Modes& copied) {
  return innermost(rest, std::max(kChunkGroups, divide_up(kChunkRows, volume(copied))));
}

// The chunk modes of the first step and of the last: those innermost in the input and the output,
// so that a chunk is a few stretches of memory. Orders the last step's groups to suit.
std::pair<Modes, Modes> choose_chunks(std::span<StepModes> steps, const Layout& output) {
  StepModes &first = steps.front(), &last = steps.back();
  const Modes written = shared_with(output.modes, last.rest);
  Modes first_groups = chunk_modes(first.rest, first.summed);
  Modes last_groups = chunk_modes(written, last.fresh);
  if (steps.size() == 1) {
    const Modes in_lines = shared_with(innermost(output.modes, kStretchElements), written);
    first_groups = last_groups = followed_by(without(in_lines, first_groups), first_groups);
  }
  last.rest = followed_by(without(written, last_groups), last_groups);
  return {first_groups, last_groups};
}

Chunks chunks_of(const StepModes& step, const Layout& chunk, const Layout& tensor) {
  const Modes across = followed_by(step.batch, without(step.rest, chunk.modes));
  Chunks chunks{.starts = offsets_of<Location>(across, tensor)};
  chunks.rows.resize(volume(chunk.modes));
  const Loops loops = loops_over(shared_with(tensor.modes, chunk.modes), {&tensor, &chunk});
  // A small tensor in one part was just written, or soon will be again, so its lines are at hand.
  const bool cached =
      volume(tensor.modes) <= kCachedElements && std::ranges::none_of(tensor.strides, part_of);
  const std::size_t most_lines = cached ? 0 : kMostLinesAhead;
  for (Odometer at(loops); RowPlace & place : chunks.rows) {
    place = {at[0], at[1]};
    at.advance();
    const bool new_line =
        chunks.lines.empty() || place.location >= chunks.lines.back() + kLineElements;
    if (new_line && chunks.lines.size() < most_lines) chunks.lines.push_back(place.location);
  }
  return chunks;
}

Layout layout_before(const StepModes& step) {
  return Layout::dense(followed_by(followed_by(step.batch, step.rest), step.summed));
}

TileStep tables_of(const RunStep& step, const StepModes& modes, const Layout& next) {
  const Layout operand{step.operand, step.strides};
  const Modes columns = shared_with(next.modes, modes.fresh);
  return {.inner = volume(modes.summed),
          .chunk_groups = volume(modes.rest),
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
  const auto [first_groups, last_groups] = choose_chunks(modes, result);
  const StepModes &first = modes.front(), &last = modes.back();
  input_chunks = chunks_of(first, Layout::dense(followed_by(first_groups, first.summed)), layout);
  Layout tile = Layout::dense(shared_with(result.modes, followed_by(last_groups, last.fresh)));
  output_chunks = chunks_of(last, tile, result);

  steps.resize(plan.steps.size());
  for (std::size_t i = steps.size(); i-- > 0;) {
    steps[i] = tables_of(plan.steps[i], modes[i], tile);
    tile = layout_before(modes[i]);
  }
  steps.front().chunk_groups = volume(first_groups);
  steps.back().chunk_groups = volume(last_groups);
  spectators = loops_over(outer, {&layout, &result});
  layout = std::move(result);
}

Bytes TileTables::table_bytes() const {
  Bytes bytes = heap_bytes(spectators) + heap_bytes(steps);
  for (const Chunks* chunks : {&input_chunks, &output_chunks}) {
    bytes += heap_bytes(chunks->starts) + heap_bytes(chunks->rows) + heap_bytes(chunks->lines);
  }
  for (const TileStep& step : steps) {
    bytes += heap_bytes(step.batch_rows) + heap_bytes(step.group_rows) +
             heap_bytes(step.column_rows) + heap_bytes(step.operand) +
             heap_bytes(step.inner_offsets);
  }
  return bytes;
}

}  // namespace harrow
