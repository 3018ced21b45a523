// What it costs a pass to move its tiles between a tensor and the cache.
//
// The cost has two parts. One is the instructions of the copy (simd/chunk_copy.inc): whole lines
// are the cheapest, then squares of rows and lanes, then single elements. The other is the cache
// lines that a tile uses only in part, which a later tile must fetch again.
#pragma once

#include "tensor/loops.h"
#include "tensor/simd/simd.h"

namespace harrow {

// In cycles for each cache line of the tensor, roughly.
inline constexpr double kCostOfWholeLine = 2, kCostOfLineInSquare = 4;

// The tiles of a pass.
struct Tiling {
  const Modes& outer;  // As outer_spectators(). All other modes are in the tile.
  ElementType element = ElementType::kComplex128;
  RowForm form;
};

double cost_of_reading(const Layout& tensor, const Tiling& tiling);
double cost_of_writing(const Layout& tensor, const Tiling& tiling);

}  // namespace harrow
