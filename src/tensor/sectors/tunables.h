// The tunables of runs on symmetric tensors. See journal/decisions/sector-tiles.md.
#pragma once

#include <cstdint>

namespace harrow::sectors {

// Neighbouring legs are walked as one, up to so many values.
inline constexpr std::size_t kFusedRows = 256, kFusedSpectators = 64;

// A norm's cut is dealt by weight if it has at most so many states for each part, and in all.
inline constexpr std::uint64_t kSmallHand = 24, kMostWeighedStates = 2500;
// Its hands then trade states, unless they or its sectors are more than the first number.
inline constexpr std::uint32_t kMostTraders = 256, kTradesPerHand = 4;
inline constexpr std::size_t kRecentDeals = 16;  // That a process remembers, in 10 KiB each.

// The last legs of a slab are turned into their image through one table, of up to so many states.
inline constexpr double kConjugatedStates = 4096;

// The most states of the tile of a pass that only copies.
inline constexpr std::uint64_t kCopiedStates = 1024;

// A chunk has at most so many rows. A tile is cut into chunks only if it would make so many. See
// journal/decisions/sector-traffic.md.
inline constexpr std::uint64_t kChunkRows = 600, kChunksOfTile = 4;

// One call of the kernel takes groups up to so many rows, which stay in the L1 cache.
inline constexpr std::uint32_t kRowsAtOnce = 192;

// A pass that writes fewer elements of a block is over before its kernels would be generated.
inline constexpr std::uint64_t kLeastGeneratedElements = 4096;

// The different shapes that one run may have in its slices. Planning compiles each.
inline constexpr std::size_t kMostVariants = 1024;

// The lines that the steps of a tile request, for each of its rows. Its input and output need two,
// and more if their stretches are short.
inline constexpr std::size_t kRequestedLinesPerRow = 4;

// Tiles of all sectors take turns, each time with so many bytes of the block. Those stay in the
// cache, so a line with entries of several sectors comes from memory once.
inline constexpr std::size_t kBytesPerRound = 256 * 1024;

}  // namespace harrow::sectors
