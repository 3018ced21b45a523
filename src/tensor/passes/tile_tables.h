// The tables of a tile pass: which modes make a tile, and where each row goes at each step.
//
// Before each step a tile's rows lie in the order [batch, rest, summed], so that the step reads
// them in sequence. It writes each row where the next step wants it.
//
// The first step reads, and the last writes, a *chunk* at a time: some consecutive groups of rows.
#pragma once

#include <vector>

#include "tensor/passes/pass.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {

// Where a tile lies in a tensor, chunk by chunk.
struct Chunks {
  std::vector<Location> starts;  // In the order in which the step works.
  std::vector<RowPlace> rows;    // From a chunk's start, in the order of memory.
  std::vector<Location> lines;   // One of those rows for each cache line.
};

struct TileStep {
  std::size_t inner = 0;
  std::size_t chunk_groups = 0;  // All the groups, except in the first step and the last.
  // Where the output rows go: one at each sum of three entries.
  std::vector<std::uint16_t> batch_rows, group_rows, column_rows;
  // Where the operand's elements are: the loops go over its batch and columns.
  Loops operand;
  std::vector<Location> inner_offsets;
};

struct TileTables {
  // The arguments are as DirectPass's.
  TileTables(const PassPlan& plan, Layout& layout, const Layout* output);

  Bytes table_bytes() const;

  // Over the input and the output. Each kLanes consecutive iterations are the lanes of one tile.
  Loops spectators;
  Chunks input_chunks, output_chunks;
  std::vector<TileStep> steps;
};

}  // namespace harrow
