// Names the cache lines of chunks before they are copied, so that they can be requested during the
// arithmetic. They are only hints: a line that is left out or named twice costs time alone.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "tensor/passes/tile_tables.h"

namespace harrow {

class Lookahead {
 public:
  explicit Lookahead(ElementType type) : element_bytes_(size_of(type)) {}

  void clear() { count_ = lanes_ = 0; }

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
  // What some of the addresses were last found for.
  struct Lane {
    const Chunks* chunks = nullptr;
    Location start = 0;
  };

  void find(std::span<const Part> parts, const Lane& lane);
  void shift(std::size_t count, std::ptrdiff_t bytes);

  Bytes element_bytes_;
  boost::container::static_vector<Lane, 2 * kMostLanes> found_;
  std::array<const std::byte*, 2 * kMostLinesAhead> addresses_;
  std::uint32_t count_ = 0, lanes_ = 0;
};

}  // namespace harrow
