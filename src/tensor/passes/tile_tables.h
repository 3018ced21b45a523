// The tables of a tile pass: which modes make a tile, and where each row goes at each step.
//
// A tile fits the L2 cache. Its steps are cut into *stages*, each of which sums and makes so few
// modes that a *chunk* of the tile, with all their digits, fits the L1 cache. A stage takes one
// chunk after another through all its steps. The first stage gathers its chunks from the input, and
// the last scatters them to the output.
//
// For example, five sites of a lattice with bonds of 4 touch six bonds, so the tile has 4,096 rows.
// The first three sites touch four bonds: they are a stage with 16 chunks of 256 rows. The last two
// are another.
//
// Before each step a chunk's rows lie in the order [batch, rest, summed], so that the step reads
// them in sequence. It writes each row where the next step wants it.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "tensor/passes/pass.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {

// Where a tile lies in a tensor, chunk by chunk.
struct Chunks {
  std::vector<Location> starts;  // In the order in which the stage works.
  std::vector<RowPlace> rows;    // From a chunk's start, in the order of memory.
  std::uint64_t stretch = 1;     // As stretch_of(rows).
  std::uint64_t rows_in_part = 1;
  // One of those rows for each cache line, if worth requesting: at each offset of each part.
  std::vector<std::uint32_t> line_parts;
  std::vector<Bytes> line_offsets;
  bool like_rows = false;  // Whether a chunk lies there just as it would in a buffer.
  bool ragged = false;     // Whether rows may start within cache lines.
};

struct TileStep {
  bool is_large() const { return multiply_adds >= kLeastGeneratedMultiplyAdds; }
  std::uint64_t input_rows() const { return batch_rows.size() * group_rows.size() * inner; }
  std::uint64_t output_rows() const {
    return batch_rows.size() * group_rows.size() * column_rows.size();
  }

  std::size_t inner = 0;
  // Where a chunk's output rows go: one at each sum of three entries.
  std::vector<RowOffset> batch_rows, group_rows, column_rows;
  // The operand has a matrix for each choice of its batch modes. Each chunk's start at this one.
  std::vector<std::uint16_t> first_matrices;
  std::optional<std::uint64_t> seed_for_three;  // If three multiplications would pay.
  double multiply_adds = 0;                     // In the whole pass.
  // Where the operand's elements are.
  Loops matrices;
  std::vector<Location> column_offsets, inner_offsets;
};

struct TileStage {
  std::size_t first_step = 0, end_step = 0;
  std::vector<std::uint16_t> chunk_rows;  // Where each chunk goes in the next stage's tile.
};

struct TileTables {
  // In the form of the generated kernels, unless the pass is small, or lacks the lanes or the room.
  static TileTables of(const PassPlan& plan, const Layout& input, const Layout& output);

  TileTables(const PassPlan& plan, const Layout& input, const Layout& output, RowForm form);

  Bytes table_bytes() const;

  RowForm form;          // Every place of a row in these tables counts cache lines.
  bool streams = false;  // Whether the output is too large for the caches, and goes in whole lines.
  // What the even and the odd stages write. The last stage has no use for its tile, nor the first
  // for the other, so those hold any chunk of the output or the input that is too large.
  std::array<std::uint64_t, 2> tile_lines{};
  // Over the input and the output. Consecutive iterations are the lanes of one tile.
  Loops spectators;
  TileModes division;
  Chunks input_chunks, output_chunks;
  std::vector<TileStage> stages;
  std::vector<TileStep> steps;
};

}  // namespace harrow
