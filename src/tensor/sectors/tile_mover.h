// Moves one thread's tiles out of a stored tensor, or into it.
#pragma once

#include "tensor/sectors/tile_lanes.h"
#include "tensor/sectors/tile_moves.h"

namespace harrow::sectors {

class TileMover {
 public:
  // Gathering scales the parts to `exp2`.
  TileMover(const PassTables& tables, const BlockTables& block, Storage::Side side,
            ElementType element, std::span<const Part> parts,
            std::optional<std::int64_t> exp2 = {});

  // The other calls are about the tile that was last located.
  void locate(const TileLanes& lanes);
  void gather(Row* rows) const;
  // `order` has the row for each place.
  void scatter(Row* rows, const RowNumber* order) const;
  // Lists its cache lines, as far as there is room. Returns how many.
  std::size_t list_lines(std::span<const std::byte*> room) const;

 private:
  // Lanes with the same places.
  struct Run {
    std::uint32_t sector = UINT32_MAX, in_hand = 0;
    LaneKey key = 0;

    bool operator==(const Run&) const = default;
  };

  void locate_stretches(const TileLanes& lanes);
  void move(const TileMoves::OneWay& kernels, TileCopy copy) const;
  const Storage::Slab* slabs_of(std::uint32_t in_hand) const {
    return slabs_.data() + std::size_t{in_hand} * slabs_per_state_;
  }

  const Walk& walk_;
  std::span<const Storage::Slab> slabs_;
  std::uint32_t slabs_per_state_ = 0;
  std::array<LaneKey, kMostLanes> TileLanes::*keys_;
  const TileMoves& moves_;
  std::uint32_t width_;
  std::vector<PieceStart> pieces_;
  std::uint32_t lanes_ = 0, rows_ = 0;
  std::vector<Place> places_;  // A list for each lane, or a ring of them for the runs.
  std::vector<std::pair<LaneRun, const Place*>> runs_;
  Run listed_;  // Last, as this list of the ring:
  std::uint32_t list_ = 0;
  std::vector<std::uint32_t> stretches_;
};

}  // namespace harrow::sectors
