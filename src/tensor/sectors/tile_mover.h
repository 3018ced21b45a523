// Moves one thread's tiles out of a stored tensor, or into it.
#pragma once

#include <boost/container/static_vector.hpp>

#include "tensor/sectors/line_requests.h"
#include "tensor/sectors/tile_lanes.h"
#include "tensor/sectors/tile_moves.h"

namespace harrow::sectors {

class TileMover {
 public:
  // Gathering scales the parts to `exp2`.
  TileMover(const PassTables& tables, const BlockTables& block, Storage::Side side,
            ElementType element, std::span<const Part> parts,
            std::optional<std::int64_t> exp2 = {});

  // Finds where a tile lies. The other functions then speak of that tile.
  void locate(const TileLanes& lanes);
  // Those that moving it will wait for.
  void list_lines(LineList& lines) const;
  // Returns about the sum of the squares.
  double gather(Row* rows);
  // `order` has the row for each place.
  void scatter(Row* rows, const RowNumber* order);

 private:
  // Lanes with the same places.
  struct Run {
    std::uint32_t sector = UINT32_MAX, in_hand = 0;
    LaneKey key = 0;

    bool operator==(const Run&) const = default;
  };

  void locate_runs();
  void list_run(const LaneRun& run);
  bool has_whole_lines() const;
  double move(const TileMoves::OneWay& kernels, TileCopy copy);
  const std::byte* address(Place place) const {
    return pieces_[place.piece].data + place.offset * element_bytes_;
  }
  const Storage::Slab* slabs_of(std::uint32_t in_hand) const {
    return slabs_.data() + std::size_t{in_hand} * slabs_per_state_;
  }

  const Walk& walk_;
  Walk::Route route_{walk_};
  std::span<const Storage::Slab> slabs_;
  std::uint32_t slabs_per_state_ = 0;
  std::array<LaneKey, kMostLanes> TileLanes::*keys_;
  const TileMoves& moves_;
  std::uint32_t width_;
  Bytes element_bytes_;
  bool may_stream_, has_excess_ = false;
  std::vector<PieceStart> pieces_;

  TileLanes lanes_;
  bool streams_ = false;
  boost::container::static_vector<LaneRun, kMostLanes> runs_;
  // Of all the lanes' stretches, or else of one run, which is `listed_`.
  std::unique_ptr<Place[]> places_;
  Run listed_;
};

}  // namespace harrow::sectors
