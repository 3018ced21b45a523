// Where one tile lies in a pass's input and output, and which cache lines its chunks will touch.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "tensor/passes/tile_tables.h"

namespace harrow {

using LaneLocations = boost::container::static_vector<Location, kLanes>;

struct TileLanes {
  // Takes the next `count` spectators. With none, there is no tile.
  TileLanes(Odometer& spectator, std::size_t count);

  LaneLocations input, output;
};

// Names a chunk's cache lines before it is copied. They are only hints: a line that is left out or
// named twice costs time alone.
class Lookahead {
 public:
  Lookahead(std::span<const Part> parts, const Chunks& chunks) : parts_(parts), chunks_(chunks) {}

  void move_to(const LaneLocations& tile);

  // Good until the next call.
  LinesAhead lines_of(std::size_t chunk);

 private:
  void find_addresses(std::uint64_t part);

  std::span<const Part> parts_;
  const Chunks& chunks_;
  LaneLocations lanes_;  // One for each cache line.

  // Chunks that start in the same part differ by an offset alone, so they share their addresses.
  std::optional<std::uint64_t> part_;
  std::array<const Complex*, kMostLinesAhead> addresses_;
  std::size_t count_ = 0;
};

}  // namespace harrow
