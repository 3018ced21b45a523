// Names the cache lines of a chunk before it is copied, so that they can be requested during the
// arithmetic. They are only hints: a line that is left out or named twice costs time alone.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "tensor/passes/tile_tables.h"

namespace harrow {

// Where a tile's lanes are in one tensor.
using LaneLocations = boost::container::static_vector<Location, kMostLanes>;

class Lookahead {
 public:
  Lookahead(ElementType type, std::span<const Part> parts, const Chunks& chunks)
      : type_(type), parts_(parts), chunks_(chunks) {}

  void move_to(const LaneLocations& tile);

  // Good until the next call.
  LinesAhead lines_of(std::size_t chunk);

 private:
  void find_addresses(std::uint64_t part);

  ElementType type_;
  std::span<const Part> parts_;
  const Chunks& chunks_;
  LaneLocations lanes_;  // One for each cache line.

  // Chunks that start in the same part differ by an offset alone, so they share their addresses.
  std::optional<std::uint64_t> part_;
  std::array<const std::byte*, kMostLinesAhead> addresses_;
  std::size_t count_ = 0;
};

}  // namespace harrow
