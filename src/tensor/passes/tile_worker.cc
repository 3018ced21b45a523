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
  generated_.resize(operands.size());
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
// those that its next chunk will be written to.
void TileWorker::apply_stage(std::size_t index, std::size_t chunk, const Tile& tile,
                             const Tile& next) {
  const auto& [begin, end, chunk_rows] = tables_.stages[index];
  const bool first = index == 0, last = index + 1 == tables_.stages.size();
  const bool more = chunk + 1 < chunk_rows.size();
  if (first && !more) reading_.move_to(next.input);
  const LinesAhead to_read = first ? reading_.lines_of(more ? chunk + 1 : 0) : LinesAhead();
  if (last && !more) writing_.move_to(next.output);
  const LinesAhead to_write = last ? writing_.lines_of(more ? chunk + 1 : 0) : LinesAhead();

  const Dither dither = dither_.at(tile.input.front()).at(chunk);
  Row* rows = first ? nullptr : tiles_[(index + 1) % 2] + chunk * tables_.steps[begin].input_rows();
  for (std::size_t step = begin; step < end; ++step) {
    // The last stage has no use for its tile, which so can hold a chunk that is too large.
    const bool to_tile =
        step + 1 == end && (!last || tables_.steps[step].output_rows() > kChunkRows);
    if (step > 0)
      boost(data_.element, {rows, tables_.steps[step].input_rows()},
            operands_[step - 1].boost_log2);
    RowProduct product = product_of(step, chunk);
    product.input = rows;
    product.output =
        to_tile ? tiles_[index % 2] + chunk_rows[chunk] : chunks_[(step - begin + 1) % 2];
    product.dither = dither.at(step);
    product.to_read = share_of(to_read, step - begin, end - begin);
    product.to_write = share_of(to_write, step - begin, end - begin);
    apply_step(step, tile, chunk, product);
    rows = product.output;
  }
}

RowProduct TileWorker::product_of(std::size_t index, std::size_t chunk) const {
  const TileStep& step = tables_.steps[index];
  const PackedOperand& operand = operands_[index];
  const Bytes matrix =
      step.first_matrices[chunk] * step.inner * step.column_rows.size() * size_of(operand.type);
  return {.matrix = operand.elements + matrix,
          .shared = operand.shared ? operand.shared + matrix / 2 : nullptr,
          .inner = step.inner,
          .batch_rows = step.batch_rows,
          .group_rows = step.group_rows,
          .column_rows = step.column_rows,
          .careful = operand.careful};
}

// The first step also reads the chunk, and the last writes it. A generated kernel does as much of
// that as it can, and the portable ones do the rest.
void TileWorker::apply_step(std::size_t index, const Tile& tile, std::size_t chunk,
                            RowProduct& product) {
  const TileStep& step = tables_.steps[index];
  const PackedOperand& operand = operands_[index];
  const bool first = index == 0, last = index + 1 == operands_.size();
  const bool samples_care =
      product.dither.samples_care && simd(operand.type).may_sample_care(product);
  generated::FusedProduct* const fused =
      product.careful && !samples_care ? nullptr : generated_for(index, product);
  generated::Extras extras{.screens = product.dither.role == Role::kDoubleCheck &&
                                      !is_single(data_.element) && !samples_care,
                           .measures = last && fused && operand.boost_log2 == 0 && !samples_care};
  if (first) extras.source = find_input(tile, chunk, fused != nullptr, product);
  if (extras.measures) extras.target = targets_.rows_of(tile.output, tables_.output_chunks, chunk);
  if (weighing_ || (first && weigh_ == Weigh::kHeavyTiles)) {
    extras.weights = operand.weights + step.first_matrices[chunk] * step.inner;
  }

  generated::Findings found;
  if (fused) {
    found = fused->multiply(product, extras);
  } else if (extras.weights) {
    found.input = weigh(product, extras.weights);
  }
  if (first) read_squares_ += found.input.squares;
  if (weighing_) {
    tally.before[index].squares += found.input.squares;
    tally.before[index].weighted_squares += found.input.weighted_squares;
  }

  // Only if the chunk as a whole is too spread is each sum looked at by itself.
  const bool is_spread = extras.screens && found.spread_log2 + operand.spread_log2 >
                                               2 * exponent_of(kLopsidedInChecks);
  if (!fused || (is_spread && simd(operand.type).has_lopsided_rows(product))) {
    operand.multiply(product);
    extras = {};
  } else if (samples_care) {
    simd_.correct_some_groups(product);
  }
  if (product.dither.checks() && (take_underflow_flag() || operand.underflowed)) {
    tally.underflowed = true;
    if (extras.target.parts) {
      fused->multiply(product, {});
      take_underflow_flag();
    }
    simd_.add_floor_to_output(product,
                              range_of(data_.element).floor * power_of_two(operand.level_log2));
    extras = {};
  }
  if (!last) return;

  const std::span written(product.output, step.output_rows());
  boost(data_.element, written, operand.boost_log2);
  written_.include(extras.measures ? found.output : simd_.measure(std::as_bytes(written)));
  if (extras.target.parts) return;
  simd_.scatter(product.output, places_of(tile.output, tables_.output_chunks, chunk), data_.output);
}

// Null if the step is left to the portable kernels.
generated::FusedProduct* TileWorker::generated_for(std::size_t step, const RowProduct& product) {
  std::optional<generated::FusedProduct>& fused = generated_[step];
  if (!fused && tables_.steps[step].is_large() && generated::FusedProduct::serves(product.inner)) {
    fused.emplace(data_.element, operands_[step].type, product, operands_[step].zeros);
  }
  return fused ? &*fused : nullptr;
}

// Sets the product's input. The chunk is read where it lies if it can be. Otherwise it is copied,
// here or by the kernel, for which its rows are returned.
generated::TensorRows TileWorker::find_input(const Tile& tile, std::size_t chunk, bool can_fetch,
                                             RowProduct& product) {
  const TilePlaces places = places_of(tile.input, tables_.input_chunks, chunk);
  if (tables_.input_chunks.like_rows && is_one_line(tile.input, data_.element)) {
    const Location start = places.start + places.lanes.front();
    const Part& part = data_.input.parts[part_of(start)];
    const std::byte* const memory = part.data + offset_of(start) * size_of(data_.element);
    if (part.magnitude.exp2 == data_.input.exp2 &&
        reinterpret_cast<std::uintptr_t>(memory) % alignof(Row) == 0) {
      product.input = reinterpret_cast<const Row*>(memory);
      return {};
    }
  }
  Row* const rows = places.rows.size() > kChunkRows ? tiles_[1] : chunks_[0];
  product.input = rows;
  const generated::TensorRows source = sources_.rows_of(tile.input, tables_.input_chunks, chunk);
  if (can_fetch && source.parts) return source;
  simd_.gather(data_.input, places, rows);
  return {};
}

WeighedRows TileWorker::weigh(const RowProduct& product, const double* weights) const {
  const std::size_t groups = product.group_rows.size(), inner = product.inner;
  WeighedRows all;
  for (std::size_t batch = 0; batch < product.batch_rows.size(); ++batch) {
    const WeighedRows one = simd_.weigh(product.input + batch * groups * inner, groups,
                                        {weights + batch * inner, inner});
    all = {all.squares + one.squares, all.weighted_squares + one.weighted_squares};
  }
  return all;
}

}  // namespace harrow
