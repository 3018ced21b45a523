#include "tensor/sectors/walk.h"

#include <bit>
#include <utility>

#include "tensor/passes/pass.h"
#include "tensor/sectors/tunables.h"

namespace harrow::sectors {

Walk::Walk(const ChargeTable& charges, const Storage& storage, const SectorLegs& active,
           std::span<const Charge> totals_of_tiles)
    : spectators_(without(storage.piece_legs(), active)) {
  row_legs_ = without(storage.piece_legs(), spectators_);
  slab_field_ = add_field(charges, storage.piece_legs());
  slab_numbers_ = fused_sums(charges, row_legs_, key_strides_);
  std::vector<Basis> bases, of_tile{fused_basis(charges, row_legs_)};

  const auto is_active = [&](SectorLeg leg) { return has_index(active, leg.index); };
  for (std::span rest(storage.slab_legs()); !rest.empty();) {
    ends_in_rows_ = is_active(rest.front());
    const auto end = std::ranges::find(rest, !ends_in_rows_, is_active);
    tail_ = levels_.size();
    run_mask_ = (LaneKey{1} << key_bits_) - 1;
    for (const std::span legs : fused_levels(charges, {rest.begin(), end},
                                             ends_in_rows_ ? kFusedRows : kFusedSpectators)) {
      bases.push_back(fused_basis(charges, legs));
      levels_.push_back(ends_in_rows_ ? Level() : add_field(charges, legs));
      std::ranges::copy(legs, std::back_inserter(ends_in_rows_ ? row_legs_ : spectators_));
      if (ends_in_rows_) of_tile.push_back(bases.back());
    }
    rest = {end, rest.end()};
  }
  if (levels_.empty()) run_mask_ = slab_field_.mask;
  const std::size_t unwalked = ends_in_rows_ ? levels_.size() - tail_ : 0;
  slab_ = Lookup(charges.group, bases, storage.totals(), bases.size() - unwalked);
  tile_ = Trellis(charges.group, of_tile, totals_of_tiles, of_tile.size() - unwalked);

  std::vector<std::uint32_t> paths(tile_.nodes.size());
  for (std::size_t node = paths.size(); node-- > 0;) {
    for (const Trellis::Edge edge : tile_.edges_of(node)) paths[node] += paths[edge.next];
    paths[node] = std::max(paths[node], 1u);
    most_places_ = std::max(most_places_, paths[node]);
  }
}

Walk::Level Walk::add_field(const ChargeTable& charges, std::span<const SectorLeg> legs) {
  const std::uint32_t bits = std::bit_width((dense_volume(charges, legs) - 1) | 1);
  if (key_bits_ + bits >= 64) throw TooWideForTiles();
  const auto axes = dense_axes(charges, legs);
  for (std::size_t i = 0; i < legs.size(); ++i)
    key_strides_[legs[i].index] = LaneKey{axes[i].stride} << key_bits_;
  return {std::exchange(key_bits_, key_bits_ + bits), (1u << bits) - 1};
}

void Walk::list_places(std::uint32_t sector, LaneKey key, const Storage::Slab* slabs,
                       Place* places) const {
  slabs += slab_field_.value(key);
  for (const auto [next, value] : tile_.edges_of(sector)) {
    const Storage::Slab slab = slabs[slab_numbers_[value]];
    places = visit(0, next, slab.total * slab_.root_values, key, {slab.offset, slab.piece}, places);
  }
}

inline Place* Walk::visit(std::size_t level, std::uint32_t tile_node, std::uint32_t node,
                          LaneKey key, Place place, Place* places) const {
  const Lookup::Edge* const edges = slab_.edges.data();
  for (; level < tail_ && !levels_[level].is_active(); ++level) {
    const Lookup::Edge edge = edges[node + levels_[level].value(key)];
    place.offset += edge.offset;
    node = edge.next;
  }
  if (level == tail_) {
    *places++ = place;
  } else if (level + 1 == tail_) {
    for (const Trellis::Edge own : tile_.edges_of(tile_node))
      *places++ = {place.offset + edges[node + own.value].offset, place.piece};
  } else {
    for (const Trellis::Edge own : tile_.edges_of(tile_node)) {
      const Lookup::Edge edge = edges[node + own.value];
      places = visit(level + 1, own.next, edge.next, key, {place.offset + edge.offset, place.piece},
                     places);
    }
  }
  return places;
}

std::vector<std::uint32_t> Walk::stretches(std::uint32_t sector) const {
  std::vector<std::uint32_t> rows;
  const auto add = [&](auto& self, std::uint32_t node) -> void {
    if (tile_.edges_of(node).empty()) rows.push_back(tile_.nodes[node].states);
    for (const Trellis::Edge edge : tile_.edges_of(node)) self(self, edge.next);
  };
  add(add, sector);
  return rows;
}

// Every row leads to the same node of the tail, so it follows the first.
std::uint32_t Walk::shift_of(std::uint32_t sector, LaneKey key, const Storage::Slab* slabs) const {
  Trellis::Edge row = tile_.edges_of(sector).front();
  std::uint32_t node =
      slabs[slab_field_.value(key) + slab_numbers_[row.value]].total * slab_.root_values;
  std::uint32_t shift = 0;
  for (std::size_t level = 0; level < levels_.size(); ++level) {
    const Level own = levels_[level];
    if (own.is_active()) row = tile_.edges_of(row.next).front();
    const Lookup::Edge edge = slab_.edges[node + (own.is_active() ? row.value : own.value(key))];
    if (level >= tail_) shift += edge.offset;
    node = edge.next;
  }
  return shift;
}

Bytes Walk::heap_bytes() const {
  using harrow::heap_bytes;
  constexpr Bytes kPerLeg = 96;
  return kPerLeg * (row_legs_.size() + spectators_.size()) + heap_bytes(slab_numbers_) +
         heap_bytes(slab_.edges) + tile_.heap_bytes();
}

}  // namespace harrow::sectors
