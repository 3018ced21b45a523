#include "tensor/passes/panel_rows.h"

#include <algorithm>

namespace harrow {
namespace {

bool are_neighbours(std::span<const Location> lanes) {
  const auto is_apart = [](Location one, Location next) { return next != one + 1; };
  return std::ranges::adjacent_find(lanes, is_apart) == lanes.end();
}

}  // namespace

void PanelRows::clear() {
  rows_.clear();
  sections_.clear();
}

void PanelRows::add(Location location) {
  rows_.push_back({location});
}

// A stretch that is shorter than a cache line is of no use, and counts as single rows.
void PanelRows::cut() {
  for (std::size_t first = 0, end = 0; first < rows_.size(); first = end) {
    end = first + 1;
    while (end < rows_.size() && rows_[end].location == rows_[end - 1].location + 1) ++end;
    const auto stretch =
        static_cast<std::uint16_t>(end - first < lanes_of(type_) ? 1 : end - first);
    if (first == 0 || sections_.back().stretch != stretch ||
        part_of(rows_[first].location) != part_of(rows_[first - 1].location)) {
      sections_.push_back({.first = static_cast<std::uint16_t>(first), .stretch = stretch});
    }
    for (std::size_t i = first; i < end; ++i) rows_[i].row = sections_.back().rows++;
  }
}

ChunkPlaces PanelRows::places_of(const Section& section, std::span<const Location> lanes,
                                 const PartAddresses& parts) const {
  return {.places = {lanes, 0, {&rows_[section.first], section.rows}, section.stretch},
          .whole_lines = lanes.size() == lanes_of(type_) && are_neighbours(lanes),
          .parts = parts.table(),
          .rows_in_part = section.rows};
}

void PanelRows::read(const Source& source, const PartAddresses& parts,
                     std::span<const Location> lanes, Row* rows) const {
  for (const Section& section : sections_)
    copies_.read(source, places_of(section, lanes, parts), rows + section.first);
}

Extent PanelRows::write(Row* rows, std::span<const Location> lanes, std::span<const Part> target,
                        const PartAddresses& parts) const {
  Extent extent;
  for (const Section& section : sections_) {
    const ChunkPlaces places = places_of(section, lanes, parts);
    extent.include(copies_.write(rows + section.first, places, target, false));
  }
  return extent;
}

// Where lanes lie apart, they take turns. Otherwise it is the line where a row ends, whose start is
// in the same line or came with the group before.
const std::byte** PanelRows::list_lines(std::span<const Part> tensor,
                                        std::span<const Location> lanes,
                                        const std::byte** list) const {
  const Bytes size = size_of(type_);
  const bool in_turn =
      lanes.size() > 1 && !are_neighbours(lanes.first(2)) && !are_neighbours(lanes.last(2));
  std::size_t lane = lanes.size() - 1;
  for (const RowPlace& row : rows_) {
    if (in_turn && ++lane == lanes.size()) lane = 0;
    const Location location = lanes[lane] + row.location;
    *list++ = tensor[part_of(location)].data + offset_of(location) * size;
  }
  return list;
}

}  // namespace harrow
