// A mode is one factor of an index. The engine sees only modes, so an index of 30 can be sliced
// over 2, distributed over 3 and kept whole over 5.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace harrow {

struct Mode {
  std::uint32_t id = 0;
  std::uint32_t size = 0;  // At least 2: an index of 1 has no modes.

  auto operator<=>(const Mode&) const = default;
};

// Distinct modes. As a layout they are row-major: the last one varies fastest.
using Modes = std::vector<Mode>;

inline std::uint64_t volume(const Modes& modes) {
  std::uint64_t elements = 1;
  for (Mode mode : modes) elements *= mode.size;
  return elements;
}

inline bool contains(const Modes& modes, Mode mode) {
  return std::ranges::find(modes, mode) != modes.end();
}

// These keep the order of `modes`.
Modes without(const Modes& modes, const Modes& others);
Modes shared_with(const Modes& modes, const Modes& others);
Modes followed_by(Modes modes, const Modes& others);

}  // namespace harrow
