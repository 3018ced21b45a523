// Compiles the passes of a run on a symmetric tensor. It is then executed like any other.
#pragma once

#include "tensor/run.h"
#include "tensor/sectors/shape.h"

namespace harrow {

struct SectorNeeds {
  std::uint64_t workspace_elements = 0;
  std::uint64_t thread_elements = 0;  // That each further thread would add to those.
  Bytes heap_bytes = 0;               // For its tables, and for building them.
  Bytes block_bytes = 0;              // For those of each block in hand.
};

struct SectorRun {
  Run run;
  SectorNeeds needs;
  // By block and piece of the output: the elements before its padding. Valid while `run` lives.
  std::function<std::uint64_t(std::uint64_t, std::uint64_t)> entries_of_piece;
};

// Those that are worth waking for a pass whose steps write so many elements.
unsigned useful_threads(std::uint64_t elements, unsigned threads);

// A pass that only copies, from the pieces of one cut to those of another.
SectorPassShape copying_pass(const ChargeTable& charges, const SectorTensor& tensor,
                             const Cut& input_cut, const Cut& block_cut, const Cut& output_cut);

// `stored` says how many elements the input and the output have, in how many parts. If a norm's
// output has been multiplied by a phase, an entry's image is its conjugate times that phase's
// square, the `twist`. With `on_miscalculation`, each pass is done twice. Throws TooWideForTiles.
SectorRun sector_run(const ChargeTable& charges, const SectorRunShape& shape,
                     const RunShape& stored, unsigned threads, Complex twist = 1,
                     const std::function<void()>& on_miscalculation = {});

}  // namespace harrow
