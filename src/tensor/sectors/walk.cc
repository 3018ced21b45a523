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
  while (head_ < tail_ && levels_[head_].is_active()) ++head_;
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

Bytes Walk::route_bytes() const {
  const std::size_t depths = 1 + std::ranges::count_if(levels_, &Level::is_active);
  return most_places_ * ((depths + 2) * sizeof(std::uint32_t) + sizeof(Place));
}

Bytes Walk::heap_bytes() const {
  using harrow::heap_bytes;
  constexpr Bytes kPerLeg = 96;
  return kPerLeg * (row_legs_.size() + spectators_.size()) + heap_bytes(slab_numbers_) +
         heap_bytes(slab_.edges) + tile_.heap_bytes();
}

Walk::Route::Route(const Walk& walk)
    : walk_(walk),
      values_((1 + std::ranges::count_if(walk.levels_, &Level::is_active)) * walk.most_places_),
      heads_(walk.most_places_),
      pieces_(walk.most_places_) {
  stretches_.reserve(walk.most_places_);
}

void Walk::Route::enter(std::uint32_t sector) {
  if (std::exchange(sector_, sector) == sector) return;
  slabs_ = nullptr;
  stretches_.clear();
  list_paths(0, sector);
}

void Walk::Route::list_paths(std::size_t depth, std::uint32_t node) {
  const Trellis& tile = walk_.tile_;
  std::uint32_t* const values = &values_[depth * walk_.most_places_];
  for (const auto [next, value] : tile.edges_of(node)) {
    const std::size_t first = stretches_.size();
    if (tile.edges_of(next).empty()) {
      values[first] = value;
      stretches_.push_back(tile.nodes[next].states);
    } else {
      list_paths(depth + 1, next);
      std::fill(values + first, values + stretches_.size(), value);
    }
  }
}

template <bool kIsLast>
void Walk::Route::follow(std::size_t level, std::size_t depth, LaneKey key, const Place* from,
                         Place* to) const {
  const Level own = walk_.levels_[level];
  const Lookup::Edge* const edges = walk_.slab_.edges.data() + own.value(key);
  const std::uint32_t* const pieces = pieces_.data();
  const auto with = [&, count = stretches_.size()](auto value_of) {
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) {
      const Lookup::Edge edge = edges[from[i].piece + value_of(i)];
      to[i] = {from[i].offset + edge.offset, kIsLast ? pieces[i] : edge.next};
    }
  };
  if (!own.is_active()) return with([](std::size_t) { return 0u; });
  with([values = values_at(depth)](std::size_t i) { return values[i]; });
}

void Walk::Route::follow_head(const Storage::Slab* slabs) {
  for (std::size_t i = 0; i < stretches_.size(); ++i) {
    const Storage::Slab slab = slabs[walk_.slab_numbers_[values_[i]]];
    heads_[i] = {slab.offset, slab.total * walk_.slab_.root_values};
    pieces_[i] = slab.piece;
  }
  for (std::size_t level = 0; level < walk_.head_; ++level)
    follow<false>(level, level + 1, 0, heads_.data(), heads_.data());
}

void Walk::Route::list_places(LaneKey key, const Storage::Slab* slabs, Place* places) {
  slabs += walk_.slab_field_.value(key);
  if (std::exchange(slabs_, slabs) != slabs) follow_head(slabs);
  const Place* from = heads_.data();
  for (std::size_t level = walk_.head_, depth = level + 1; level < walk_.tail_; from = places) {
    if (level + 1 == walk_.tail_) return follow<true>(level, depth, key, from, places);
    follow<false>(level, depth, key, from, places);
    depth += walk_.levels_[level++].is_active();
  }
  for (std::size_t i = 0; i < stretches_.size(); ++i) places[i] = {heads_[i].offset, pieces_[i]};
}

// Every row leads to the same node of the tail, so it follows the first.
std::uint32_t Walk::Route::shift_of(LaneKey key, const Storage::Slab* slabs) const {
  const Lookup& slab = walk_.slab_;
  slabs += walk_.slab_field_.value(key);
  std::uint32_t node = slabs[walk_.slab_numbers_[values_[0]]].total * slab.root_values;
  std::uint32_t shift = 0;
  for (std::size_t level = 0, depth = 1; level < walk_.levels_.size(); ++level) {
    const Level own = walk_.levels_[level];
    const Lookup::Edge edge =
        slab.edges[node + (own.is_active() ? *values_at(depth++) : own.value(key))];
    if (level >= walk_.tail_) shift += edge.offset;
    node = edge.next;
  }
  return shift;
}

}  // namespace harrow::sectors
