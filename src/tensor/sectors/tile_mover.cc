#include "tensor/sectors/tile_mover.h"

#include <utility>

namespace harrow::sectors {

TileMover::TileMover(const PassTables& tables, const BlockTables& block, Storage::Side side,
                     ElementType element, std::span<const Part> parts,
                     std::optional<std::int64_t> exp2)
    : walk_(side == Storage::Side::kInput ? tables.input : tables.output),
      slabs_(side == Storage::Side::kInput ? block.input : block.output),
      keys_(side == Storage::Side::kInput ? &TileLanes::input : &TileLanes::output),
      moves_(tile_moves(element)),
      simd_(simd(element)),
      width_(lanes_of(element)),
      streams_(tables.output_elements * size_of(element) >= kStreamedBytes),
      places_(std::size_t{walk_.most_places()} * (walk_.ends_in_rows() ? width_ : 1)) {
  const Storage& stored =
      side == Storage::Side::kInput ? tables.stored_input : tables.stored_output;
  slabs_per_state_ = stored.slabs_per_state();
  pieces_.reserve(stored.pieces());
  for (std::uint32_t piece = 0; piece < stored.pieces(); ++piece) {
    pieces_.push_back({stored.start_of_piece(parts, piece, element)});
    if (exp2) pieces_.back().scale = scale_for(parts[piece % parts.size()].magnitude, *exp2);
  }
}

double TileMover::gather(const TileLanes& lanes, Row* rows) {
  if (lanes.count < width_ && !walk_.ends_in_rows())
    std::fill_n(rows, walk_.rows(lanes.sector), Row{});
  const double squares = move(lanes, moves_.gather, {.rows = rows});
  if (!walk_.ends_in_rows()) return squares;
  return simd_.measure(std::as_bytes(std::span(rows, walk_.rows(lanes.sector)))).squares;
}

void TileMover::scatter(const TileLanes& lanes, Row* rows, const RowNumber* order) {
  move(lanes, moves_.scatter, {.rows = rows, .order = order, .streams = streams_});
}

// A run often goes on in the next tile, which then needs no walk.
double TileMover::move(const TileLanes& lanes, const TileMoves::OneWay& kernels, TileCopy copy) {
  copy.pieces = pieces_.data();
  copy.places = places_.data();
  copy.count = walk_.rows(lanes.sector);
  if (copy.count == 0) return 0;
  route_.enter(lanes.sector);
  if (walk_.ends_in_rows()) {
    move_stretches(lanes, kernels, copy);
    return 0;
  }

  const auto& keys = lanes.*keys_;
  Run runs[kMostLanes];
  std::uint32_t shifts[kMostLanes];
  for (std::uint32_t lane = 0; lane < lanes.count; ++lane) {
    runs[lane] = {lanes.sector, lanes.in_hand[lane], walk_.run_of(keys[lane])};
    shifts[lane] = route_.shift_of(keys[lane], slabs_of(lanes.in_hand[lane]));
  }
  double squares = 0;
  for (std::uint32_t lane = 0, end = 1; lane < lanes.count; lane = end++) {
    while (end < lanes.count && runs[end] == runs[lane] && shifts[end] == shifts[end - 1] + 1)
      ++end;
    if (std::exchange(listed_, runs[lane]) != runs[lane])
      route_.list_places(keys[lane], slabs_of(listed_.in_hand), places_.data());
    squares += kernels.run(copy, {shifts[lane], lane, end - lane});
  }
  return squares;
}

void TileMover::move_stretches(const TileLanes& lanes, const TileMoves::OneWay& kernels,
                               TileCopy copy) {
  copy.count = route_.stretches().size();
  for (std::uint32_t lane = 0; lane < lanes.count; ++lane) {
    route_.list_places((lanes.*keys_)[lane], slabs_of(lanes.in_hand[lane]),
                       &places_[lane * copy.count]);
  }
  kernels.stretches(copy, route_.stretches().data(), lanes.count);
}

}  // namespace harrow::sectors
