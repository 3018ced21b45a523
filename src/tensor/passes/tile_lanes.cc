#include "tensor/passes/tile_lanes.h"

#include <ranges>

namespace harrow {

TileLanes::TileLanes(Odometer& spectator, std::size_t count) {
  for (std::size_t lane = 0; lane < count; ++lane, spectator.advance()) {
    input.push_back(spectator[0]);
    output.push_back(spectator[1]);
  }
}

// A line is named by its last lane: the first line of an unaligned row came with the tile before.
void Lookahead::move_to(const LaneLocations& tile) {
  if (chunks_.lines.empty()) return;
  lanes_.clear();
  for (const Location lane : tile | std::views::reverse) {
    if (lanes_.empty() || lanes_.back() - lane >= kLineElements) lanes_.push_back(lane);
  }
  std::ranges::reverse(lanes_);
  part_.reset();
}

LinesAhead Lookahead::lines_of(std::size_t chunk) {
  if (lanes_.empty()) return {};
  const Location start = chunks_.starts[chunk];
  if (part_ != part_of(start)) find_addresses(part_of(start));
  return {{addresses_.data(), count_}, offset_of(start)};
}

void Lookahead::find_addresses(std::uint64_t part) {
  const Complex** address = addresses_.data();
  for (const Location row : chunks_.lines | std::views::take(kMostLinesAhead / lanes_.size())) {
    for (const Location lane : lanes_) {
      *address++ = parts_[part + part_of(row + lane)].data + offset_of(row + lane);
    }
  }
  count_ = address - addresses_.data();
  part_ = part;
}

}  // namespace harrow
