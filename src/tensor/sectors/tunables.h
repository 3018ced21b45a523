// The tunables of runs on symmetric tensors. See journal/decisions/sector-tiles.md.
#pragma once

#include <cstdint>

namespace harrow::sectors {

// Of a tensor. Each has at least two values, and a tensor has fewer than 2^64 dense entries.
inline constexpr std::size_t kMostLegs = 64;

// Neighbouring legs of a tile are walked as one, up to so many values.
inline constexpr std::size_t kMostFusedValues = 256;

// One call of the kernel takes groups up to so many rows, which stay in the L1 cache.
inline constexpr std::uint32_t kRowsAtOnce = 192;

// The different shapes that one run may have in its slices. Planning compiles each.
inline constexpr std::size_t kMostVariants = 1024;

// A long copy shows that it is alive after so many.
inline constexpr std::uint32_t kBytesPerTick = 1 << 17;

}  // namespace harrow::sectors
