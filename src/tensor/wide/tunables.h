// The tunables of wide arithmetic. journal/decisions/wide-arithmetic.md has the measurements.
// Sizes count real numbers, so a complex element counts twice.
#pragma once

#include <cstddef>
#include <cstdint>

namespace harrow::wide {

// The same on every processor, so that plans and bits are too.
inline constexpr std::size_t kLanes = 8;

// So many terms share one offset. One offset over 2^20 terms lost six digits.
inline constexpr std::size_t kStretchTerms = 64;

// A check adds up to this share of a sum's offset to each of its terms. That is several last places
// of the low part, so that the part rounds at random and drops no small term.
inline constexpr double kNoise = 0x1p-102;
// It adds this share of that again to the total: enough to span a last place of the low part.
inline constexpr double kShareOfLastNoise = 0.25;

// A matrix is packed with its largest entry at this power of two, above any at which it is stored.
// So packing it loses nothing, and no term underflows that its sum could keep.
inline constexpr std::int64_t kMatrixLevelLog2 = 452;

// A step is done again, enlarged, if its whole output is so far below the level.
inline constexpr std::int64_t kFaintLog2 = -128;

// Rows in a tile. A thread has two tiles of 256 KiB, which should stay in its L2 cache. A smaller
// tile takes in spectators up to the second number.
inline constexpr std::uint64_t kTileRows = 2048, kFilledTileRows = 256;
// Of all the matrices of one pass, which share the cache with the tiles.
inline constexpr std::uint64_t kTileCoefficients = 8192;
// Each enlarges a tile at most 2^12 times, so that no square overflows.
inline constexpr std::size_t kStepsPerPass = 16;
// A tile must keep this share of its lanes busy.
inline constexpr double kLeastLaneUse = 0.75;

// A panel of a product has up to so many columns, and at least so many groups of lanes. With few
// terms and columns it has more groups, up to the third number of rows.
inline constexpr std::uint64_t kPanelColumns = 128, kPanelGroups = 16, kFilledPanelRows = 512;

// The cost model, in the units of tensor/tunables.h. Fitted to tensor_passes_perf.
inline constexpr double kCostOfRowTerm = 15;    // A row times one coefficient.
inline constexpr double kCostOfRow = 20;        // Finishing and weighing it after a step.
inline constexpr double kCostOfMovedRow = 100;  // Gathering or scattering it.
inline constexpr double kCostOfCoefficient = 12;
inline constexpr double kCostOfPanel = 1500;

}  // namespace harrow::wide
