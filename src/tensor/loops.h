// From modes to addresses: layouts as strides, and loops that walk several layouts at once.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "base/small_vector.h"
#include "tensor/modes.h"

namespace harrow {

// Where an element is in a tensor made of parts: the part in the high bits, and the offset within
// it in the low ones. Locations add as offsets do, so a mode that chooses the part has a stride.
using Location = std::uint64_t;
inline constexpr int kOffsetBits = 40;

constexpr std::uint64_t part_of(Location location) {
  return location >> kOffsetBits;
}

constexpr std::uint64_t offset_of(Location location) {
  return location & ((Location{1} << kOffsetBits) - 1);
}

struct Layout {
  Modes modes;
  std::vector<Location> strides;

  // Row-major, with the first `part_modes` choosing the part.
  static Layout dense(Modes modes, std::size_t part_modes = 0);

  // 0 for a mode that it lacks.
  Location stride(Mode mode) const;
};

// One location in each of up to three layouts.
using Locations = std::array<Location, 3>;

struct Loop {
  std::uint64_t size = 1;
  Locations strides{};
};

// Nested loops, the innermost first. There is at least one.
using Loops = SmallVector<Loop, 2>;

// Loops over `modes`, the last varying fastest, merged wherever all the layouts allow.
Loops loops_over(const Modes& modes, std::initializer_list<const Layout*> layouts);

std::uint64_t iterations(const Loops& loops);

// Walks loops, and starts again after the last iteration.
class Odometer {
 public:
  explicit Odometer(std::span<const Loop> loops, std::uint64_t start = 0) : loops_(loops) {
    for (std::size_t i = 0; i < loops.size(); ++i) {
      digits_[i] = start == 0 ? 0 : start % loops[i].size;
      if (start == 0) continue;
      start /= loops[i].size;
      move(loops[i], digits_[i]);
    }
  }
  explicit Odometer(const Loops& loops, std::uint64_t start = 0)
      : Odometer(std::span(loops.data(), loops.size()), start) {}

  Location operator[](std::size_t layout) const { return locations_[layout]; }

  void advance() {
    for (std::size_t i = 0; i < loops_.size(); ++i) {
      if (++digits_[i] < loops_[i].size) return move(loops_[i], 1);
      digits_[i] = 0;
      move(loops_[i], 1 - loops_[i].size);
    }
  }

 private:
  void move(const Loop& loop, std::uint64_t steps) {
    locations_[0] += steps * loop.strides[0];
    locations_[1] += steps * loop.strides[1];
    locations_[2] += steps * loop.strides[2];
  }

  std::span<const Loop> loops_;
  std::array<std::uint64_t, 64> digits_;
  Locations locations_{};
};

}  // namespace harrow
