// Where the rows of a tile lie in a stored tensor, for one lane.
//
// Neighbouring legs of one kind, active or spectators, are walked as one level. A lane's *key* has
// a field of bits for its value on each level of spectators, and below those one for its part of
// the slab's number. So a key is a sum over the legs, of their values times their strides.
#pragma once

#include "tensor/sectors/storage.h"

namespace harrow::sectors {

using LaneKey = std::uint64_t;

// It has no default, so that a list of them costs nothing to make.
struct Place {
  std::uint32_t offset, piece;
};

class Walk {
 public:
  class Route;

  Walk(const ChargeTable& charges, const Storage& storage, const SectorLegs& active,
       std::span<const Charge> totals_of_tiles);

  // Rows are in row-major order of these.
  const SectorLegs& row_legs() const { return row_legs_; }
  const SectorLegs& spectators() const { return spectators_; }
  const std::map<std::uint32_t, LaneKey>& key_strides() const { return key_strides_; }

  // If so, rows come in *stretches* that lie together. Otherwise lanes come in *runs* that do.
  bool ends_in_rows() const { return ends_in_rows_; }

  std::uint32_t rows(std::uint32_t sector) const { return tile_.nodes[sector].states; }
  std::uint32_t most_places() const { return most_places_; }
  Bytes route_bytes() const;

  // Lanes of one slab have the same places if they agree in this.
  LaneKey run_of(LaneKey key) const { return key & run_mask_; }

  Bytes heap_bytes() const;

 private:
  struct Level {
    bool is_active() const { return mask == 0; }
    std::uint32_t value(LaneKey key) const { return key >> first_bit & mask; }

    std::uint32_t first_bit = 0, mask = 0;
  };

  Level add_field(const ChargeTable& charges, std::span<const SectorLeg> legs);

  SectorLegs row_legs_, spectators_;
  std::map<std::uint32_t, LaneKey> key_strides_;
  std::uint32_t key_bits_ = 0;
  Level slab_field_;
  std::vector<std::uint64_t> slab_numbers_;  // By value of the tile's first level.
  std::vector<Level> levels_;                // Of a slab.
  std::size_t head_ = 0;  // The levels before this one are active, and before the tail.
  std::size_t tail_ = 0;  // From this level on, all are of one kind.
  bool ends_in_rows_ = false;
  LaneKey run_mask_ = 0;
  Lookup slab_;
  Trellis tile_;  // With a root for each sector of the spectators.
  std::uint32_t most_places_ = 0;
};

// One thread's walk through one sector. It lists each place's values on the active levels once, so
// that a lane's places take one look-up for each level, in loops without branches.
class Walk::Route {
 public:
  explicit Route(const Walk& walk);

  // The sector must have rows.
  void enter(std::uint32_t sector);
  // The rows at each place.
  std::span<const std::uint32_t> stretches() const { return stretches_; }

  // Of each row, or else of each stretch. For runs they lack the lane's shift.
  void list_places(LaneKey key, const Storage::Slab* slabs, Place* places);
  std::uint32_t shift_of(LaneKey key, const Storage::Slab* slabs) const;

 private:
  void list_paths(std::size_t depth, std::uint32_t node);
  void follow_head(const Storage::Slab* slabs);
  template <bool kIsLast>
  void follow(std::size_t level, std::size_t depth, LaneKey key, const Place* from,
              Place* to) const;
  const std::uint32_t* values_at(std::size_t depth) const {
    return &values_[depth * walk_.most_places_];
  }

  const Walk& walk_;
  std::uint32_t sector_ = UINT32_MAX;
  std::vector<std::uint32_t> stretches_;
  std::vector<std::uint32_t> values_;  // By level of the tile, and place.
  // After the head of these slabs. On its way, a Place has its node in place of its piece.
  const Storage::Slab* slabs_ = nullptr;
  std::vector<Place> heads_;
  std::vector<std::uint32_t> pieces_;
};

}  // namespace harrow::sectors
