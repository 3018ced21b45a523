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

  // Returns about the sum of the squares.
  double gather(const TileLanes& lanes, Row* rows);
  // `order` has the row for each place.
  void scatter(const TileLanes& lanes, Row* rows, const RowNumber* order);

 private:
  // Lanes with the same places.
  struct Run {
    std::uint32_t sector = UINT32_MAX, in_hand = 0;
    LaneKey key = 0;

    bool operator==(const Run&) const = default;
  };

  double move(const TileLanes& lanes, const TileMoves::OneWay& kernels, TileCopy copy);
  void move_stretches(const TileLanes& lanes, const TileMoves::OneWay& kernels, TileCopy copy);
  const Storage::Slab* slabs_of(std::uint32_t in_hand) const {
    return slabs_.data() + std::size_t{in_hand} * slabs_per_state_;
  }

  const Walk& walk_;
  Walk::Route route_{walk_};
  std::span<const Storage::Slab> slabs_;
  std::uint32_t slabs_per_state_ = 0;
  std::array<LaneKey, kMostLanes> TileLanes::*keys_;
  const TileMoves& moves_;
  const SimdKernels& simd_;
  std::uint32_t width_;
  bool streams_;
  std::vector<PieceStart> pieces_;
  Run listed_;  // In:
  std::vector<Place> places_;
};

}  // namespace harrow::sectors
