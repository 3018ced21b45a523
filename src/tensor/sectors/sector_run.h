// Compiles the passes of a run on a symmetric tensor. It is then executed like any other.
#pragma once

#include "tensor/run.h"
#include "tensor/sectors/shape.h"

namespace harrow {

struct SectorRun {
  Run run;
  std::uint64_t workspace_elements = 0;
  std::uint64_t thread_elements = 0;  // That each further thread would add to those.
  Bytes heap_bytes = 0;               // For its tables, and for building them.
  Bytes block_bytes = 0;              // For those of each block in hand.
};

// `stored` says how many elements the input and the output have, in how many parts. Throws
// TooWideForTiles.
SectorRun sector_run(const ChargeTable& charges, const SectorRunShape& shape,
                     const RunShape& stored, unsigned threads);

}  // namespace harrow
