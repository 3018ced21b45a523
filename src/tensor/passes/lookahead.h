// Names the cache lines of chunks before they are copied, so that they can be requested during the
// arithmetic. They are only hints: a line that is left out or named twice costs time alone.
#pragma once

#include <array>

#include "tensor/passes/tile_tables.h"

namespace harrow {

class Lookahead {
 public:
  explicit Lookahead(ElementType type) : element_bytes_(size_of(type)) {}

  void clear() { count_ = 0; }

  // `lanes` has one location for each cache line of a row.
  void add(std::span<const Part> parts, const Chunks& chunks, std::size_t chunk,
           std::span<const Location> lanes);

  // The lines from one share of them all to another.
  LinesAhead between(float from, float to) const {
    const auto count = static_cast<float>(count_);
    return {addresses_.data() + static_cast<int>(from * count),
            addresses_.data() + static_cast<int>(to * count)};
  }

 private:
  Bytes element_bytes_;
  std::array<const std::byte*, 2 * kMostLinesAhead> addresses_;
  std::uint32_t count_ = 0;
};

}  // namespace harrow
