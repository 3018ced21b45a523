// The tables of a tile pass: which modes make a tile, and where each row goes at each step.
//
// Before each step a tile's rows lie in the order [batch, rest, summed], so that the step reads
// them in sequence. It writes each row where the next step wants it.
#pragma once

#include <vector>

#include "tensor/passes/pass.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {

// The places of a tile's rows in a tensor, in the order of its memory. Two short tables stand for
// one as long as their product.
struct RowPlaces {
  std::vector<RowPlace> outer, inner;
};

struct TileStep {
  std::size_t inner = 0;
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
  RowPlaces input_rows, output_rows;
  std::vector<TileStep> steps;
};

}  // namespace harrow
