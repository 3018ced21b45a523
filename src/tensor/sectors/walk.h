// Where the rows of a tile lie in a stored tensor, for one lane.
//
// Neighbouring legs of one kind, active or spectators, are walked as one level. A lane's *key* has
// a field of bits for its value on each level of spectators, and below those one for its part of
// the slab's number. So a key is a sum over the legs, of their values times their strides.
#pragma once

#include "tensor/sectors/storage.h"

namespace harrow::sectors {

using LaneKey = std::uint64_t;

struct Place {
  std::uint32_t offset = 0, piece = 0;
};

class Walk {
 public:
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

  // Of each row, or else of each stretch. For runs they lack the lane's shift.
  void list_places(std::uint32_t sector, LaneKey key, const Storage::Slab* slabs,
                   Place* places) const;
  std::vector<std::uint32_t> stretches(std::uint32_t sector) const;  // Their rows.

  // Lanes of one slab have the same places if they agree in this.
  LaneKey run_of(LaneKey key) const { return key & run_mask_; }
  std::uint32_t shift_of(std::uint32_t sector, LaneKey key, const Storage::Slab* slabs) const;

  Bytes heap_bytes() const;

 private:
  struct Level {
    bool is_active() const { return mask == 0; }
    std::uint32_t value(LaneKey key) const { return key >> first_bit & mask; }

    std::uint32_t first_bit = 0, mask = 0;
  };

  Level add_field(const ChargeTable& charges, std::span<const SectorLeg> legs);
  Place* visit(std::size_t level, std::uint32_t tile_node, std::uint32_t node, LaneKey key,
               Place place, Place* places) const;

  SectorLegs row_legs_, spectators_;
  std::map<std::uint32_t, LaneKey> key_strides_;
  std::uint32_t key_bits_ = 0;
  Level slab_field_;
  std::vector<std::uint64_t> slab_numbers_;  // By value of the tile's first level.
  std::vector<Level> levels_;                // Of a slab.
  std::size_t tail_ = 0;                     // From this level on, all are of one kind.
  bool ends_in_rows_ = false;
  LaneKey run_mask_ = 0;
  Lookup slab_;
  Trellis tile_;  // With a root for each sector of the spectators.
  std::uint32_t most_places_ = 0;
};

}  // namespace harrow::sectors
