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
      places_(std::size_t{walk_.most_places()} * width_) {
  const Storage& stored =
      side == Storage::Side::kInput ? tables.stored_input : tables.stored_output;
  slabs_per_state_ = stored.slabs_per_state();
  pieces_.reserve(stored.pieces());
  for (std::uint32_t piece = 0; piece < stored.pieces(); ++piece) {
    pieces_.push_back({stored.start_of_piece(parts, piece, element)});
    if (exp2) pieces_.back().scale = scale_for(parts[piece % parts.size()].magnitude, *exp2);
  }
}

// A run often goes on in the next tile, which then needs no walk.
void TileMover::locate(const TileLanes& lanes) {
  lanes_ = lanes.count;
  rows_ = walk_.rows(lanes.sector);
  runs_.clear();
  if (rows_ == 0) return;
  if (walk_.ends_in_rows()) return locate_stretches(lanes);
  for (std::uint32_t lane = 0; lane < lanes_; ++lane) {
    const LaneKey key = (lanes.*keys_)[lane];
    const Run run{lanes.sector, lanes.in_hand[lane], walk_.run_of(key)};
    const std::uint32_t shift = walk_.shift_of(lanes.sector, key, slabs_of(run.in_hand));
    const bool is_listed = std::exchange(listed_, run) == run;
    if (is_listed && lane > 0 && runs_.back().first.shift + runs_.back().first.lanes == shift) {
      ++runs_.back().first.lanes;
      continue;
    }
    if (!is_listed && lane > 0) list_ = (list_ + 1) % width_;
    Place* const places = &places_[std::size_t{list_} * rows_];
    if (!is_listed) walk_.list_places(lanes.sector, key, slabs_of(run.in_hand), places);
    runs_.push_back({{shift, lane, 1}, places});
  }
}

void TileMover::locate_stretches(const TileLanes& lanes) {
  if (std::exchange(listed_.sector, lanes.sector) != lanes.sector)
    stretches_ = walk_.stretches(lanes.sector);
  for (std::uint32_t lane = 0; lane < lanes_; ++lane) {
    walk_.list_places(lanes.sector, (lanes.*keys_)[lane], slabs_of(lanes.in_hand[lane]),
                      &places_[lane * stretches_.size()]);
  }
}

void TileMover::gather(Row* rows) const {
  if (lanes_ < width_ && !walk_.ends_in_rows()) std::fill_n(rows, rows_, Row{});
  move(moves_.gather, {.rows = rows});
}

void TileMover::scatter(Row* rows, const RowNumber* order) const {
  move(moves_.scatter, {.rows = rows, .order = order});
}

void TileMover::move(const TileMoves::OneWay& kernels, TileCopy copy) const {
  copy.pieces = pieces_.data();
  if (walk_.ends_in_rows() && rows_ > 0) {
    copy.places = places_.data();
    copy.count = stretches_.size();
    return kernels.stretches(copy, stretches_.data(), lanes_);
  }
  copy.count = rows_;
  for (const auto& [run, places] : runs_) {
    copy.places = places;
    kernels.run(copy, run);
  }
}

std::size_t TileMover::list_lines(std::span<const std::byte*> room) const {
  const Bytes size = sizeof(Row) / width_;
  const PieceStart* const pieces = pieces_.data();
  const auto address = [&](Place place) { return pieces[place.piece].data + place.offset * size; };
  std::size_t count = 0;
  const auto add_rows = [&](const Place* places, Bytes shift) {
    for (const Place place : std::span(places, std::min<std::size_t>(rows_, room.size() - count)))
      room[count++] = address(place) + shift;
  };
  for (const auto& [run, places] : runs_) {
    if (run.shift == 0) add_rows(places, 0);  // Otherwise the last tile had that line.
    add_rows(places, (run.shift + run.lanes - 1) * size);
  }
  for (const Place* place = places_.data();
       rows_ > 0 && place != &places_[0] + lanes_ * stretches_.size();) {
    for (const std::uint32_t rows : stretches_) {
      const std::byte* const start = address(*place++);
      const std::byte* line = start - reinterpret_cast<std::uintptr_t>(start) % sizeof(Row);
      for (; line < start + rows * size && count < room.size(); line += sizeof(Row))
        room[count++] = line;
    }
  }
  return count;
}

}  // namespace harrow::sectors
