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

// The addresses are in the order of the copy, row by row. But they are found lane by lane, since a
// lane in the same part as the one before needs only an addition for each.
void Lookahead::find_addresses(std::uint64_t part) {
  const std::size_t lanes = lanes_.size();
  const std::size_t count = std::min(chunks_.lines.size(), kMostLinesAhead / lanes);
  const std::span rows(chunks_.lines.data(), count);
  const Part* const parts = parts_.data() + part;
  for (std::size_t i = 0; i < lanes; ++i) {
    const Location lane = lanes_[i];
    const auto fill = [&](auto address_of) {
      const Complex** address = addresses_.data() + i;
#pragma GCC unroll 4
      for (std::size_t row = 0; row < count; ++row) address[row * lanes] = address_of(row);
    };
    if (part_of(rows.back()) == 0) {
      const Complex* const start = parts[part_of(lane)].data + offset_of(lane);
      fill([&](std::size_t row) { return start + rows[row]; });
    } else if (i > 0 && part_of(lane) == part_of(lanes_[i - 1])) {
      const std::ptrdiff_t further = lane - lanes_[i - 1];
      fill([&](std::size_t row) { return addresses_[row * lanes + i - 1] + further; });
    } else {
      fill([&](std::size_t row) {
        return parts[part_of(rows[row] + lane)].data + offset_of(rows[row] + lane);
      });
    }
  }
  count_ = count * lanes;
  part_ = part;
}

}  // namespace harrow
