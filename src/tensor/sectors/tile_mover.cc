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
      width_(lanes_of(element)),
      element_bytes_(size_of(element)),
      may_stream_(side == Storage::Side::kOutput &&
                  tables.output_elements * element_bytes_ >= kStreamedBytes),
      places_(std::make_unique_for_overwrite<Place[]>(std::size_t{walk_.most_places()} *
                                                      (walk_.ends_in_rows() ? width_ : 1))) {
  const Storage& stored =
      side == Storage::Side::kInput ? tables.stored_input : tables.stored_output;
  slabs_per_state_ = stored.slabs_per_state();
  pieces_.reserve(stored.pieces());
  for (std::uint32_t piece = 0; piece < stored.pieces(); ++piece) {
    pieces_.push_back({stored.start_of_piece(parts, piece, element)});
    if (exp2) pieces_.back().scale = scale_for(parts[piece % parts.size()].magnitude, *exp2);
    has_excess_ |= pieces_.back().scale.excess != 1;
  }
}

void TileMover::locate(const TileLanes& lanes) {
  lanes_ = lanes;
  if (walk_.rows(lanes.sector) == 0) return;
  route_.enter(lanes.sector);
  if (!walk_.ends_in_rows()) return locate_runs();
  for (std::uint32_t lane = 0; lane < lanes.count; ++lane) {
    route_.list_places((lanes.*keys_)[lane], slabs_of(lanes.in_hand[lane]),
                       &places_[lane * route_.stretches().size()]);
  }
  streams_ = may_stream_ && lanes.count == width_ && has_whole_lines();
}

void TileMover::locate_runs() {
  const auto& keys = lanes_.*keys_;
  runs_.clear();
  for (std::uint32_t lane = 0; lane < lanes_.count; ++lane) {
    const std::uint32_t shift = route_.shift_of(keys[lane], slabs_of(lanes_.in_hand[lane]));
    if (lane > 0 && lanes_.in_hand[lane] == lanes_.in_hand[lane - 1] &&
        walk_.run_of(keys[lane]) == walk_.run_of(keys[lane - 1]) &&
        shift == runs_.back().shift + runs_.back().lanes) {
      ++runs_.back().lanes;
    } else {
      runs_.push_back({shift, lane, 1});
    }
  }
  list_run(runs_.front());
}

// A run often goes on in the next tile, which then needs no walk.
void TileMover::list_run(const LaneRun& run) {
  const LaneKey key = (lanes_.*keys_)[run.first];
  const Run own{lanes_.sector, lanes_.in_hand[run.first], walk_.run_of(key)};
  if (std::exchange(listed_, own) != own)
    route_.list_places(key, slabs_of(own.in_hand), places_.get());
}

bool TileMover::has_whole_lines() const {
  const std::span stretches = route_.stretches();
  return std::ranges::all_of(stretches, [&](auto rows) { return (rows & (width_ - 1)) == 0; }) &&
         std::all_of(&places_[0], &places_[width_ * stretches.size()], [&](Place place) {
           return reinterpret_cast<std::uintptr_t>(address(place)) % sizeof(Row) == 0;
         });
}

// A run's first line came with the tile before, unless the run begins here. Later runs of a tile
// have no places yet, and are left out.
void TileMover::list_lines(LineList& list) const {
  const std::uint32_t rows = walk_.rows(lanes_.sector);
  if (rows == 0 || streams_) return;
  if (!walk_.ends_in_rows()) {
    const Bytes last = (runs_.front().shift + runs_.front().lanes) * element_bytes_ - 1;
    const std::byte** lines = list.extend(rows);
    for (std::uint32_t i = 0; lines && i < rows; ++i) lines[i] = address(places_[i]) + last;
    return;
  }
  const std::span stretches = route_.stretches();
  for (std::size_t i = 0; i < stretches.size(); ++i) {
    const Bytes last = (stretches[i] - 1) * element_bytes_;
    const std::size_t before_last = divide_up(last, sizeof(Row));
    const std::byte** lines = list.extend((before_last + 1) * lanes_.count);
    if (!lines) return;
    for (std::uint32_t lane = 0; lane < lanes_.count; ++lane) {
      const std::byte* const start = address(places_[lane * stretches.size() + i]);
      for (std::size_t line = 0; line < before_last; ++line) *lines++ = start + line * sizeof(Row);
      *lines++ = start + last;
    }
  }
}

double TileMover::gather(Row* rows) {
  if (lanes_.count < width_ && !walk_.ends_in_rows())
    std::fill_n(rows, walk_.rows(lanes_.sector), Row{});
  return move(has_excess_ ? moves_.gather_with_excess : moves_.gather, {.rows = rows});
}

void TileMover::scatter(Row* rows, const RowNumber* order) {
  move(moves_.scatter, {.rows = rows, .order = order, .streams = streams_});
}

double TileMover::move(const TileMoves::OneWay& kernels, TileCopy copy) {
  if (walk_.rows(lanes_.sector) == 0) return 0;
  copy.pieces = pieces_.data();
  copy.places = places_.get();
  copy.count = route_.stretches().size();
  if (walk_.ends_in_rows()) return kernels.stretches(copy, route_.stretches().data(), lanes_.count);
  double squares = 0;
  for (const LaneRun& run : runs_) {
    list_run(run);
    squares += kernels.run(copy, run);
  }
  return squares;
}

}  // namespace harrow::sectors
