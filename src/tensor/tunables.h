// The tunables of src/tensor. The measurements behind them are in journal/kernels.md.
#pragma once

#include <cstdint>

namespace harrow {

// Spectator elements in one row of a tile: one AVX-512 vector. The same on every processor, so
// that plans and workspaces are too.
inline constexpr std::uint32_t kLanes = 8;

// Rows of 128 bytes in a tile. A thread has two tiles, which must stay in its L2 cache.
inline constexpr std::uint64_t kTileRows = 4096;

// A smaller tile takes in spectators up to this many rows, to spread the cost of starting one.
inline constexpr std::uint64_t kFilledTileRows = 256;

// A chunk has at least this many rows, which stay in the L1 cache, and this many groups of them,
// so that it is worth reading the step's operand for.
inline constexpr std::uint64_t kChunkRows = 128, kChunkGroups = 8;

// Elements in a cache line, and the most lines that are requested ahead of one chunk's copy.
inline constexpr std::uint64_t kLineElements = 4, kMostLinesAhead = 1024;

// A tensor of up to this many elements stays in the L2 cache from one pass to the next.
inline constexpr std::uint64_t kCachedElements = 16384;

// Neighbouring elements that a tile should write together, so that cache lines are written whole.
inline constexpr std::uint64_t kStretchElements = 8;

// Elements of all the operands of one tile pass, which share the cache with the tiles.
inline constexpr std::uint64_t kTileOperandElements = 16384;

// Steps in one pass. Each may grow the elements by 2^14, and their squares must not overflow.
inline constexpr std::size_t kStepsPerPass = 32;

// A tile is weighed step by step if its squares exceed those of all weighed tiles by this factor.
inline constexpr double kHeavierTile = 4;

// The panels of a step with a large operand, in elements. Together they fill 1.3 MiB.
inline constexpr std::uint64_t kPanelRows = 192, kPanelColumns = 192, kPanelInner = 96;

// Below this many multiply-adds, plain loops finish before a tile has been set up.
inline constexpr double kDirectMultiplyAdds = 128;

// Multiply-adds that are worth waking one more thread for: about 30 microseconds.
inline constexpr double kMultiplyAddsPerThread = 1 << 18;

// Elements in a tile or a panel, below which it is not cut smaller to occupy more threads.
inline constexpr std::uint64_t kElementsPerThread = 8192;

// A matrix product packs its right operand in panels of at most this inner extent and this many
// elements. At 24 bytes each, a panel stays in the L2 cache and six rows of the left in the L1.
inline constexpr std::uint64_t kProductDepth = 192, kProductPanelElements = 24576;

// A matrix product takes three real multiplications for a complex one only in sums of at least this
// many terms, and only if the smaller parts of the numbers add up to this share of the larger
// parts: see simd/product.h. With random phases the share is 0.41.
inline constexpr std::uint64_t kLeastTermsForThree = 48;
inline constexpr double kLeastMixing = 0.125;

// The cost model, in multiply-adds at zgemm's speed. Fitted to tensor_run_perf with AVX-512.
inline constexpr double kCostOfRowTerm = 1;         // One multiply-add.
inline constexpr double kCostOfTileElement = 1.5;   // Reading or writing it in one step.
inline constexpr double kCostOfPackedElement = 12;  // Copying it into or out of a panel.
inline constexpr double kCostOfPassElement = 20;  // Writing it after a pass, and reading it again.
inline constexpr double kCostOfDirectTerm = 20;   // One multiply-add without SIMD.
inline constexpr double kCostOfStep = 1000;       // Bookkeeping.

}  // namespace harrow
