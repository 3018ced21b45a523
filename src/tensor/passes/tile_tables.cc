#include "tensor/passes/tile_tables.h"

#include <ranges>

#include "tensor/generated/generated_product.h"
#include "tensor/passes/arrangement.h"
#include "tensor/passes/tile_fit.h"
#include "tensor/simd/three.h"

namespace harrow {
namespace {

// Some consecutive steps of a pass.
struct StageModes {
  std::size_t begin = 0, end = 0;
  Modes across;            // The modes of the tile that choose the chunk.
  std::uint64_t rows = 0;  // The largest that a chunk becomes.
};

// Cuts the steps of a pass into stages.
class StageCutter {
 public:
  StageCutter(const PassPlan& plan, const Layout& input, const Layout& output, const Modes& outer,
              RowForm form)
      : plan_(plan), input_(input), output_(output), most_rows_(kChunkRows / form.lines) {
    tiles_.push_back(without(input.modes, outer));
    for (const RunStep& step : plan.steps) apply(step, tiles_.emplace_back(Modes(tiles_.back())));
  }

  // The tile's modes before a step.
  const Modes& tile(std::size_t step) const { return tiles_[step]; }

  // Each stage is as long as fits. The last is cut first, since the output's lines narrow it.
  std::vector<StageModes> cut() const {
    const std::size_t steps = plan_.steps.size();
    StageModes last = stage(steps - 1, steps);
    while (last.begin > 0 && lengthen(last, last.begin - 1, steps)) continue;
    std::vector<StageModes> stages;
    for (std::size_t begin = 0; begin < last.begin; begin = stages.back().end) {
      StageModes& next = stages.emplace_back(stage(begin, begin + 1));
      while (next.end < last.begin && lengthen(next, begin, next.end + 1)) continue;
    }
    stages.push_back(std::move(last));
    return stages;
  }

 private:
  bool lengthen(StageModes& shorter, std::size_t begin, std::size_t end) const {
    StageModes longer = stage(begin, end);
    if (longer.rows > most_rows_) return false;
    shorter = std::move(longer);
    return true;
  }

  // A chunk has the modes that the steps sum or make, and those within the cache lines that it
  // copies. Others join it to give each step enough groups, and then while there is room.
  StageModes stage(std::size_t begin, std::size_t end) const {
    const ElementType type = plan_.first_shape.element;
    const bool first = begin == 0, last = end == plan_.steps.size();
    Modes across = shared_with(tiles_[begin], tiles_[end]);
    if (last && !first) across = shared_with(output_.modes, across);
    if (first) across = without(across, line_modes(input_, type));
    if (last) across = without(across, line_modes(output_, type));

    std::uint64_t rows = volume(tiles_[end]);
    for (std::size_t i = begin; i < end; ++i) {
      rows = std::max(rows, volume(tiles_[i]));
      const Modes& operand = plan_.steps[i].operand;
      Modes spare = without(across, operand);
      const std::uint64_t groups = volume(without(tiles_[i], operand));
      for (; !spare.empty() && groups < kChunkGroups * volume(spare); spare.pop_back()) {
        std::erase(across, spare.back());
      }
    }
    rows /= volume(across);
    for (std::size_t i = across.size(); i-- > 0;) {
      if (rows * across[i].size > most_rows_) continue;
      rows *= across[i].size;
      across.erase(across.begin() + i);
    }
    return {begin, end, std::move(across), rows};
  }

  const PassPlan& plan_;
  const Layout &input_, &output_;
  std::uint64_t most_rows_;
  std::vector<Modes> tiles_;
};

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

std::vector<RowOffset> row_offsets_of(const Modes& modes, const Layout& layout) {
  std::vector<RowOffset> offsets = offsets_of<RowOffset>(modes, layout);
  for (RowOffset& offset : offsets) offset *= sizeof(Row);
  return offsets;
}

// Of rows in a tile or a chunk, in cache lines.
Layout dense_rows(Modes modes, RowForm form) {
  Layout layout = Layout::dense(std::move(modes));
  for (Location& stride : layout.strides) stride *= form.lines;
  return layout;
}

bool goes_in_whole_lines(const Layout& tensor, const Chunks& chunks, const Modes& outer,
                         ElementType type) {
  return !chunks.ragged && (chunks.stretch % lanes_of(type) == 0 ||
                            line_modes(tensor, type) == innermost(outer, lanes_of(type)));
}

Chunks chunks_of(const Modes& across, const Layout& chunk, const Layout& tensor, ElementType type) {
  Chunks chunks{.starts = offsets_of<Location>(across, tensor)};
  chunks.rows.resize(volume(chunk.modes));
  const Loops loops = loops_over(shared_with(tensor.modes, chunk.modes), {&tensor, &chunk});
  for (Odometer at(loops); RowPlace & place : chunks.rows) {
    place = {at[0], at[1]};
    at.advance();
  }
  chunks.stretch = stretch_of(chunks.rows);
  chunks.rows_in_part = std::ranges::count_if(
      chunks.rows, [](const RowPlace& place) { return part_of(place.location) == 0; });
  chunks.like_rows = std::ranges::all_of(chunks.rows, [&](const RowPlace& place) {
    return place.location == place.row * lanes_of(type);
  });
  chunks.ragged = volume(line_modes(tensor, type)) % lanes_of(type) != 0;

  // A small tensor in one part was just written, or soon will be again, so its lines are at hand.
  const bool in_one_part = std::ranges::none_of(tensor.strides, part_of);
  if (in_one_part && volume(tensor.modes) * size_of(type) <= kCachedBytes) return chunks;
  const std::span rows =
      std::span(chunks.rows).first(std::min(chunks.rows.size(), kMostLinesAhead));
  std::vector<Bytes>& offsets = chunks.line_offsets;
  for (const auto [location, row] : rows) {
    if (offset_of(location) == 0) chunks.line_parts.push_back(part_of(location));
    const Bytes offset = location * size_of(type);
    if (part_of(location) == 0 && (offsets.empty() || offset >= offsets.back() + kRowBytes)) {
      offsets.push_back(offset);
    }
  }
  return chunks;
}

// Of a chunk.
Modes order_before(const StepModes& step) {
  return followed_by(followed_by(step.batch, step.rest), step.summed);
}

TileStep tables_of(const RunStep& step, const StepModes& modes, const Modes& across,
                   const Layout& next) {
  const Layout operand{step.operand, step.strides};
  const Modes columns = shared_with(next.modes, modes.fresh);
  const Layout matrices =
      Layout::dense(followed_by(shared_with(across, step.operand), modes.batch));
  return {.inner = volume(modes.summed),
          .batch_rows = row_offsets_of(modes.batch, next),
          .group_rows = row_offsets_of(modes.rest, next),
          .column_rows = row_offsets_of(columns, next),
          .first_matrices = offsets_of<std::uint16_t>(across, matrices),
          .matrices = loops_over(matrices.modes, {&operand}),
          .column_offsets = offsets_of<Location>(columns, operand),
          .inner_offsets = offsets_of<Location>(modes.summed, operand)};
}

}  // namespace

TileTables TileTables::of(const PassPlan& plan, const Layout& input, const Layout& output) {
  if (plan.multiply_adds >= kLeastGeneratedMultiplyAdds * plan.steps.size()) {
    const RowForm form = generated::form_for(plan.first_shape.element);
    const std::uint64_t lanes = lanes_of(plan.first_shape.element);
    const bool fills_lanes = lane_use(plan.spectators, form.lines * lanes) >
                             kLeastUseOfWideRows * lane_use(plan.spectators, lanes);
    if (fills_lanes && std::min(plan.touched_rows * form.lines, kChunkRows) <= plan.tile_rows) {
      TileTables tables(plan, input, output, form);
      if (tables.tile_lines[0] + tables.tile_lines[1] <= 2 * plan.tile_rows) return tables;
    }
  }
  return {plan, input, output, {}};
}

TileTables::TileTables(const PassPlan& plan, const Layout& input, const Layout& output,
                       RowForm form)
    : form(form) {
  const ElementType type = plan.first_shape.element;
  const Modes outer = outer_spectators(plan, input, output, form);
  spectators = loops_over(outer, {&input, &output});
  const StageCutter cutter(plan, input, output, outer, form);
  const std::vector<StageModes> cuts = cutter.cut();

  // From the last step to the first, `next` is the layout that a step must write.
  const Modes& last_across = cuts.back().across;
  Layout next = dense_rows(without(without(output.modes, outer), last_across), form);
  division = {.lanes = outer, .output = {last_across, next.modes}};
  output_chunks = chunks_of(last_across, next, output, type);
  streams = plan.output_elements * size_of(type) >= kStreamedBytes &&
            goes_in_whole_lines(output, output_chunks, outer, type);
  const auto make_room = [&](std::size_t stage, std::uint64_t rows, bool is_chunk) {
    if (is_chunk && rows * form.lines <= kChunkRows) return;
    tile_lines[stage % 2] = std::max(tile_lines[stage % 2], rows * form.lines);
  };
  make_room(cuts.size() - 1, output_chunks.rows.size(), true);
  steps.resize(plan.steps.size());
  stages.resize(cuts.size());
  for (std::size_t s = cuts.size(); s-- > 0;) {
    const auto& [begin, end, across, rows] = cuts[s];
    stages[s] = {begin, end, offsets_of<std::uint16_t>(across, next)};
    for (std::size_t i = end; i-- > begin;) {
      const RunStep& step = plan.steps[i];
      const StepModes modes(without(cutter.tile(i), across), without(step.operand, across),
                            step.summed);
      steps[i] = tables_of(step, modes, across, next);
      const ProductShape shape{
          .rows = volume(outer) * volume(without(across, step.operand)) * volume(modes.rest),
          .inner = steps[i].inner,
          .columns = steps[i].column_rows.size(),
          .element = type};
      if (three_would_pay(shape)) steps[i].seed_for_three = rounding_seed(step.operand);
      steps[i].multiply_adds = shape.multiply_adds() * iterations(steps[i].matrices);
      next = dense_rows(order_before(modes), form);
      if (i == 0) input_chunks = chunks_of(across, next, input, type);
    }
    if (s == 0) division.input = {across, next.modes};
    next = dense_rows(followed_by(across, next.modes), form);
    make_room(s + 1, s == 0 ? input_chunks.rows.size() : volume(next.modes), s == 0);
  }
}

Bytes TileTables::table_bytes() const {
  Bytes bytes = heap_bytes(spectators) + heap_bytes(stages) + heap_bytes(steps);
  for (const Chunks* chunks : {&input_chunks, &output_chunks}) {
    bytes += heap_bytes(chunks->starts) + heap_bytes(chunks->rows) +
             heap_bytes(chunks->line_parts) + heap_bytes(chunks->line_offsets);
  }
  for (const TileStage& stage : stages) bytes += heap_bytes(stage.chunk_rows);
  for (const TileStep& step : steps) {
    bytes += heap_bytes(step.batch_rows) + heap_bytes(step.group_rows) +
             heap_bytes(step.column_rows) + heap_bytes(step.first_matrices) +
             heap_bytes(step.matrices) + heap_bytes(step.column_offsets) +
             heap_bytes(step.inner_offsets);
  }
  return bytes;
}

}  // namespace harrow
