#include "tensor/passes/tile_worker.h"

#include "base/hang_detection/tick.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

void boost(ElementType type, std::span<Row> rows, std::int64_t log2) {
  if (log2 != 0) multiply_by(type, std::as_writable_bytes(rows), Scale<>::of_log2(log2));
}

// The share of the lines that one of several steps requests.
LinesAhead share_of(LinesAhead lines, std::uint32_t step, std::uint32_t steps) {
  const std::uint32_t count = lines.addresses.size();
  if (count == 0 || steps == 1) return lines;
  const std::uint32_t first = count * step / steps, end = count * (step + 1) / steps;
  return {lines.addresses.subspan(first, end - first), lines.offset};
}

bool is_one_line(const LaneLocations& lanes, ElementType type) {
  const auto apart = [](Location first, Location second) { return second != first + 1; };
  return lanes.size() == lanes_of(type) && std::ranges::adjacent_find(lanes, apart) == lanes.end();
}

TilePlaces places_of(const LaneLocations& lanes, const Chunks& chunks, std::size_t chunk) {
  return {{lanes.data(), lanes.size()}, chunks.starts[chunk], chunks.rows, chunks.stretch};
}

}  // namespace

void TileTally::include(const TileTally& other) {
  before.resize(other.before.size());
  for (std::size_t i = 0; i < before.size(); ++i) {
    before[i].squares += other.before[i].squares;
    before[i].weighted_squares += other.before[i].weighted_squares;
  }
  output.include(other.output);
  underflowed |= other.underflowed;
}

std::uint64_t TileWorker::scratch_rows(std::uint64_t tile_rows) {
  return 2 * (tile_rows + std::min(tile_rows, kChunkRows));
}

TileWorker::TileWorker(const TileTables& tables, const PassData& data,
                       const PackedOperands& operands, std::uint64_t tile_rows, Row* scratch,
                       Weigh weigh)
    : simd_(simd(data.element)),
      tables_(tables),
      data_(data),
      operands_(operands),
      tiles_{scratch, scratch + tile_rows},
      chunks_{scratch + 2 * tile_rows, scratch + 2 * tile_rows + std::min(tile_rows, kChunkRows)},
      weigh_(weigh),
      weighing_(weigh != Weigh::kNoTiles) {
  tally.before.resize(operands.size() + 1);
}

void TileWorker::process(std::uint64_t first_spectator, std::uint64_t end) {
  const std::uint64_t lanes = lanes_of(data_.element);
  Odometer spectator(tables_.spectators, first_spectator);
  std::uint64_t left = end - first_spectator;
  const auto take_tile = [&] {
    Tile tile;
    for (; left > 0 && tile.input.size() < lanes; --left, spectator.advance()) {
      tile.input.push_back(spectator[0]);
      tile.output.push_back(spectator[1]);
    }
    return tile;
  };
  for (Tile tile = take_tile(), next; !tile.input.empty(); tile = next) {
    next = take_tile();
    process(tile, next);
  }
}

void TileWorker::process(const Tile& tile, const Tile& next) {
  double& weighed_output = tally.before.back().squares;
  apply_stages(tile, next);
  if (weigh_ == Weigh::kHeavyTiles && !weighing_ &&
      (read_squares_ > kHeavierTile * tally.before[0].squares ||
       written_.squares > kHeavierTile * weighed_output)) {
    weighing_ = true;
    apply_stages(tile, next);
  }
  if (weighing_) weighed_output += written_.squares;
  tally.output.include(written_);
  weighing_ = weigh_ == Weigh::kAllTiles;
}

void TileWorker::apply_stages(const Tile& tile, const Tile& next) {
  read_squares_ = 0;
  written_ = {};
  reading_.move_to(tile.input);
  writing_.move_to(tile.output);
  for (std::size_t stage = 0; stage < tables_.stages.size(); ++stage) {
    for (std::size_t chunk = 0; chunk < tables_.stages[stage].chunk_rows.size(); ++chunk) {
      hang_detection::tick();
      apply_stage(stage, chunk, tile, next);
    }
  }
}

// While it multiplies, the first stage requests the lines of its next chunk, and the last stage
// those that this chunk will be written to.
void TileWorker::apply_stage(std::size_t index, std::size_t chunk, const Tile& tile,
                             const Tile& next) {
  const auto& [begin, end, chunk_rows] = tables_.stages[index];
  const bool first = index == 0, last = index + 1 == tables_.stages.size();
  const bool more = chunk + 1 < chunk_rows.size();
  if (first && !more) reading_.move_to(next.input);
  const LinesAhead to_read = first ? reading_.lines_of(more ? chunk + 1 : 0) : LinesAhead();
  const LinesAhead to_write = last ? writing_.lines_of(chunk) : LinesAhead();

  const Dither dither = dither_.at(tile.input.front()).at(chunk);
  Row* rows = first ? gather(tile, chunk)
                    : tiles_[(index + 1) % 2] + chunk * tables_.steps[begin].input_rows();
  for (std::size_t step = begin; step < end; ++step) {
    // The last stage has no use for its tile, which so can hold a chunk that is too large.
    const bool to_tile =
        step + 1 == end && (!last || tables_.steps[step].output_rows() > kChunkRows);
    Row* const output =
        to_tile ? tiles_[index % 2] + chunk_rows[chunk] : chunks_[(step - begin + 1) % 2];
    apply_step(step, chunk, rows, output, dither.at(step),
               share_of(to_read, step - begin, end - begin),
               share_of(to_write, step - begin, end - begin));
    rows = output;
  }
  if (last) scatter(tile, chunk, rows);
}

void TileWorker::apply_step(std::size_t index, std::size_t chunk, Row* input, Row* output,
                            const Dither& dither, const LinesAhead& to_read,
                            const LinesAhead& to_write) {
  const TileStep& step = tables_.steps[index];
  const PackedOperand& operand = operands_[index];
  const std::size_t first_term = step.first_matrices[chunk] * step.inner;
  if (index > 0) boost(data_.element, {input, step.input_rows()}, operands_[index - 1].boost_log2);
  for (std::size_t batch = 0; weighing_ && batch < step.batch_rows.size(); ++batch) {
    const std::size_t groups = step.group_rows.size();
    const WeighedRows weighed =
        simd_.weigh(input + batch * groups * step.inner, groups,
                    {operand.weights + first_term + batch * step.inner, step.inner});
    tally.before[index].squares += weighed.squares;
    tally.before[index].weighted_squares += weighed.weighted_squares;
  }
  const Bytes matrix = first_term * step.column_rows.size() * size_of(operand.type);
  const RowProduct product{.input = input,
                           .matrix = operand.elements + matrix,
                           .shared = operand.shared ? operand.shared + matrix / 2 : nullptr,
                           .output = output,
                           .inner = step.inner,
                           .batch_rows = step.batch_rows,
                           .group_rows = step.group_rows,
                           .column_rows = step.column_rows,
                           .careful = operand.careful,
                           .dither = dither,
                           .to_read = to_read,
                           .to_write = to_write};
  operand.multiply(product);
  if (dither.checks() && (take_underflow_flag() || operand.underflowed)) {
    tally.underflowed = true;
    simd_.add_floor_to_output(product,
                              range_of(data_.element).floor * power_of_two(operand.level_log2));
  }
  if (index == 0 && weigh_ == Weigh::kHeavyTiles && !weighing_) {
    const double weight = 1;
    read_squares_ += simd_.weigh(input, step.input_rows(), {&weight, 1}).squares;
  }
}

// Copies the chunk only if the first step cannot read it where it is.
Row* TileWorker::gather(const Tile& tile, std::size_t chunk) {
  const TilePlaces places = places_of(tile.input, tables_.input_chunks, chunk);
  if (tables_.input_chunks.like_rows && is_one_line(tile.input, data_.element)) {
    const Location start = places.start + places.lanes.front();
    const Part& part = data_.input.parts[part_of(start)];
    std::byte* const memory = part.data + offset_of(start) * size_of(data_.element);
    if (part.magnitude.exp2 == data_.input.exp2 &&
        reinterpret_cast<std::uintptr_t>(memory) % alignof(Row) == 0) {
      return reinterpret_cast<Row*>(memory);
    }
  }
  Row* const rows = places.rows.size() > kChunkRows ? tiles_[1] : chunks_[0];
  simd_.gather(data_.input, places, rows);
  return rows;
}

void TileWorker::scatter(const Tile& tile, std::size_t chunk, Row* rows) {
  const TilePlaces places = places_of(tile.output, tables_.output_chunks, chunk);
  const std::span written(rows, places.rows.size());
  boost(data_.element, written, operands_.back().boost_log2);
  simd_.scatter(rows, places, data_.output);
  written_.include(simd_.measure(std::as_bytes(written)));
}

}  // namespace harrow
