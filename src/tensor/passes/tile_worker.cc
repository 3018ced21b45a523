#include "tensor/passes/tile_worker.h"

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

bool starts_a_line(const std::byte* memory) {
  return reinterpret_cast<std::uintptr_t>(memory) % alignof(Row) == 0;
}

void boost(ElementType type, const RowProduct& product, std::int64_t log2) {
  for (const RowOffset batch : product.batch_rows) {
    for (const RowOffset group : product.group_rows) {
      for (const RowOffset column : product.column_rows) {
        std::byte* const row = product.output->bytes + batch + group + column;
        multiply_by(type, {row, product.form.lines * sizeof(Row)}, Scale<>::of_log2(log2));
      }
    }
  }
}

}  // namespace

std::size_t stretches_of(const TileStep& step, Role role) {
  return step.is_large() ? stretches_of(step.inner, role) : 1;
}

void TileTally::include(const TileTally& other) {
  before.resize(other.before.size());
  for (std::size_t i = 0; i < before.size(); ++i) {
    before[i].squares += other.before[i].squares;
    before[i].weighted_squares += other.before[i].weighted_squares;
  }
  output.include(other.output);
  for (std::size_t i = 0; i < seen.size(); ++i) seen[i].include(other.seen[i]);
  underflowed |= other.underflowed;
}

std::uint64_t TileWorker::scratch_rows(std::uint64_t tile_rows) {
  return 2 * (tile_rows + std::min(tile_rows, kChunkRows));
}

TileWorker::TileWorker(const TileTables& tables, const PassData& data,
                       const PackedOperands& operands, std::uint64_t tile_rows, Row* scratch,
                       Weigh weigh)
    : copies_(chunk_kernels(data.element)),
      simd_(simd(data.element)),
      tables_(tables),
      data_(data),
      operands_(operands),
      tiles_{scratch, scratch + tables.tile_lines[0]},
      chunks_{scratch + 2 * tile_rows, scratch + 2 * tile_rows + std::min(tile_rows, kChunkRows)},
      weigh_(weigh),
      streams_(tables.streams && std::ranges::all_of(data.output, starts_a_line, &Part::data)) {
  tally.before.resize(operands.size() + 1);
  if (data.watch && data.watch->weights) watcher_.emplace(*data.watch, data.element, tables.form);
  if (data.watch && data.watch->correction) {
    corrector_.emplace(*data.watch->correction, data.input.exp2);
    for (std::size_t i = 0; i < operands.size(); ++i) {
      corrector_->add_step(tables.steps[i], data.operands[i], operands[i].magnitude.exp2,
                           operands[i].shared != nullptr);
    }
  }
  for (const auto& [begin, end, chunk_rows] : tables.stages) {
    float work = 0;
    for (std::size_t i = begin; i < end; ++i) {
      prepare_step(i);
      steps_[i].requested = work += static_cast<float>(tables.steps[i].multiply_adds);
    }
    for (std::size_t i = begin; i < end; ++i) steps_[i].requested /= work;
  }
}

void TileWorker::prepare_step(std::size_t index) {
  const TileStep& tables = tables_.steps[index];
  const PackedOperand& operand = operands_[index];
  Step& step = steps_.emplace_back();
  step.product = {.shared = operand.shared,
                  .inner = tables.inner,
                  .batch_rows = tables.batch_rows,
                  .group_rows = tables.group_rows,
                  .column_rows = tables.column_rows,
                  .dither = dither_,
                  .form = tables_.form,
                  .stretches = stretches_of(tables, dither_.role)};
  if (!tables_.form.parts_apart && !tables.is_large()) return;
  if (generated::GeneratedProduct::serves(data_.element, tables_.form)) {
    step.generated.emplace(operand.type, step.product, operand.zeros);
  } else if (tables_.form.parts_apart) {
    throw Unavailable("the system lets only some of this process's threads run generated code");
  }
}

void TileWorker::Lanes::find_lines(ElementType type, RowForm form, const Chunks& chunks) {
  const std::size_t in_line = lanes_of(type);
  whole_lines = all.size() == in_line * form.lines;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (i != 0 && i != in_line && all[i] != all[i - 1] + 1) whole_lines = false;
    if (i == 0 || all[i] - lines.back() >= in_line) lines.push_back(all[i]);
  }
  if (chunks.ragged && !all.empty() && lines.back() != all.back()) lines.push_back(all.back());
}

void TileWorker::process(std::uint64_t first_spectator, std::uint64_t end) {
  const std::uint64_t lanes = lanes_of(data_.element) * tables_.form.lines;
  Odometer spectator(tables_.spectators, first_spectator);
  std::uint64_t left = end - first_spectator;
  const auto take_tile = [&] {
    Tile tile;
    for (; left > 0 && tile.input.all.size() < lanes; --left, spectator.advance()) {
      tile.input.all.push_back(spectator[0]);
      tile.output.all.push_back(spectator[1]);
    }
    tile.input.find_lines(data_.element, tables_.form, tables_.input_chunks);
    tile.output.find_lines(data_.element, tables_.form, tables_.output_chunks);
    return tile;
  };
  for (Tile tile = take_tile(), next; !tile.input.all.empty(); tile = next) {
    next = take_tile();
    process(tile, next);
    if (watcher_) watcher_->end_tile(first_spectator, tile.input.all.size(), tally.seen);
    first_spectator += lanes;
  }
  if (streams_) copies_.finish_streaming();
}

void TileWorker::process(const Tile& tile, const Tile& next) {
  apply_stages(tile, next);
  if (must_be_weighed()) {
    weighing_ = true;
    apply_stages(tile, next);
  }
  if (weighing_) tally.before.back().squares += written_.squares;
  tally.output.include(written_);
  weighing_ = weigh_ == Weigh::kAllTiles;
}

bool TileWorker::must_be_weighed() const {
  return weigh_ == Weigh::kHeavyTiles && !weighing_ &&
         (read_squares_ > kHeavierTile * tally.before.front().squares ||
          written_.squares > kHeavierTile * tally.before.back().squares);
}

// It gives up as soon as the tile proves heavy, which its first chunks mostly show.
void TileWorker::apply_stages(const Tile& tile, const Tile& next) {
  read_squares_ = 0;
  written_ = {};
  if (watcher_) watcher_->begin_tile();
  for (std::size_t stage = 0; stage < tables_.stages.size(); ++stage) {
    for (std::size_t chunk = 0; chunk < tables_.stages[stage].chunk_rows.size(); ++chunk) {
      hang_detection::tick();
      look_ahead(stage, chunk, tile, next);
      apply_stage(stage, chunk, tile);
      if (must_be_weighed()) return;
    }
  }
}

// While it multiplies, the first stage requests the lines of its next chunk, and the last stage
// those that its next chunk will be written to.
void TileWorker::look_ahead(std::size_t stage, std::size_t chunk, const Tile& tile,
                            const Tile& next) {
  const bool more = chunk + 1 < tables_.stages[stage].chunk_rows.size();
  const auto add = [&](std::span<const Part> parts, const Chunks& chunks, const Lanes& lanes) {
    lookahead_.add(parts, chunks, more ? chunk + 1 : 0, {lanes.lines.data(), lanes.lines.size()});
  };
  lookahead_.clear();
  if (stage == 0) add(data_.input.parts, tables_.input_chunks, (more ? tile : next).input);
  if (stage + 1 == tables_.stages.size() && !streams_) {
    add(data_.output, tables_.output_chunks, (more ? tile : next).output);
  }
}

void TileWorker::apply_stage(std::size_t index, std::size_t chunk, const Tile& tile) {
  const auto& [begin, end, chunk_rows] = tables_.stages[index];
  const bool last = index + 1 == tables_.stages.size();
  const std::size_t lines = tables_.form.lines;
  const Dither dither = dither_.at(tile.input.all.front()).at(chunk);
  const Row* rows =
      index == 0 ? read(tile.input, chunk)
                 : tiles_[(index + 1) % 2] + chunk * tables_.steps[begin].input_rows() * lines;
  if (watcher_ && index == 0) watcher_->read(rows, chunk);
  for (std::size_t step = begin; step < end; ++step) {
    const bool to_tile =
        step + 1 == end && (!last || tables_.steps[step].output_rows() * lines > kChunkRows);
    RowProduct& product = steps_[step].product;
    product.input = rows;
    product.output =
        to_tile ? tiles_[index % 2] + chunk_rows[chunk] : chunks_[(step - begin + 1) % 2];
    product.dither.seed = dither.at(step).seed;
    product.ahead =
        lookahead_.between(step == begin ? 0 : steps_[step - 1].requested, steps_[step].requested);
    apply_step(step, chunk);
    rows = product.output;
  }
  if (!last) return;
  if (watcher_) watcher_->write(steps_.back().product.output, chunk);
  const ChunkPlaces places = places_of(tile.output, tables_.output_chunks, chunk, targets_);
  written_.include(copies_.write(steps_.back().product.output, places, data_.output, streams_));
}

void TileWorker::apply_step(std::size_t index, std::size_t chunk) {
  const TileStep& tables = tables_.steps[index];
  const PackedOperand& operand = operands_[index];
  RowProduct& product = steps_[index].product;
  const std::size_t terms = tables.first_matrices[chunk] * tables.inner;
  const Bytes matrix = terms * tables.column_rows.size() * size_of(operand.type);
  product.matrix = operand.elements + matrix;
  product.shared = operand.shared ? operand.shared + matrix / 2 : nullptr;
  if (weighing_) weigh(product, operand.weights + terms, tally.before[index]);
  auto& generated = steps_[index].generated;
  generated ? generated->multiply(product, operand.care) : operand.care.multiply(product);
  if (corrector_) corrector_->correct(index, tables.first_matrices[chunk], product);
  if (dither_.checks() && (take_underflow_flag() || operand.underflowed)) {
    tally.underflowed = true;
    simd_.add_floor_to_output(product, kRange.floor * power_of_two(operand.level_log2));
  }
  if (operand.boost_log2 != 0) boost(data_.element, product, operand.boost_log2);
}

// The chunk is read where it lies if it can be, and otherwise is copied.
const Row* TileWorker::read(const Lanes& lanes, std::size_t chunk) {
  const Chunks& chunks = tables_.input_chunks;
  if (chunks.like_rows && lanes.whole_lines && !tables_.form.parts_apart) {
    const Location start = chunks.starts[chunk] + lanes.all.front();
    const Part& part = data_.input.parts[part_of(start)];
    const std::byte* const memory = part.data + offset_of(start) * size_of(data_.element);
    if (part.magnitude.exp2 == data_.input.exp2 && starts_a_line(memory)) {
      if (weigh_ == Weigh::kHeavyTiles && !weighing_) {
        read_squares_ += simd_.measure({memory, chunks.rows.size() * sizeof(Row)}).squares;
      }
      return reinterpret_cast<const Row*>(memory);
    }
  }
  Row* const rows = room_to_read();
  read_squares_ += copies_.read(data_.input, places_of(lanes, chunks, chunk, sources_), rows);
  return rows;
}

Row* TileWorker::room_to_read() const {
  return tables_.input_chunks.rows.size() * tables_.form.lines > kChunkRows ? tiles_[1]
                                                                            : chunks_[0];
}

ChunkPlaces TileWorker::places_of(const Lanes& lanes, const Chunks& chunks, std::size_t chunk,
                                  const PartAddresses& parts) const {
  return {{{lanes.all.data(), lanes.all.size()}, chunks.starts[chunk], chunks.rows, chunks.stretch},
          tables_.form,
          lanes.whole_lines,
          parts.table(),
          chunks.rows_in_part};
}

void TileWorker::weigh(const RowProduct& product, const double* weights, WeighedRows& total) const {
  const std::size_t groups = product.group_rows.size(), inner = product.inner;
  const auto weigh_batch = product.form.lines == 1 ? simd_.weigh : simd_.weigh_wide;
  for (std::size_t batch = 0; batch < product.batch_rows.size(); ++batch) {
    const WeighedRows one = weigh_batch(product.input + batch * groups * inner * product.form.lines,
                                        groups, {weights + batch * inner, inner});
    total = {total.squares + one.squares, total.weighted_squares + one.weighted_squares};
  }
}

}  // namespace harrow
