// The tables of a pass over a symmetric tensor.
//
// The legs that no step touches are the spectators. The lanes of a tile are states of them that
// have one charge, so all lanes have the same allowed states of the other legs. Those are its rows.
// A step is then a short list of small dense products, one for each charge of the legs that it
// sums. Each reads its rows through a table, and writes them one after the other.
#pragma once

#include "tensor/matrix_product.h"
#include "tensor/sectors/trellis.h"
#include "tensor/simd/simd.h"

namespace harrow::sectors {

// Of a row in a tile. Row 0 is all zeros, and stands for each state that no product writes.
using RowNumber = std::uint16_t;

// One block of an operand.
struct Matrix {
  std::vector<Location> columns, terms;             // Where its elements are in the operand.
  std::uint32_t first_element = 0, first_term = 0;  // Where it is packed.
  std::vector<RowOffset> group_rows;                // For as many groups as one call takes.
};

struct Product {
  std::uint32_t matrix = 0, groups = 0;
};

struct StepTables {
  // Where each sector of the spectators begins in the two lists below, and then their ends.
  struct Start {
    std::uint32_t product = 0, source = 0;
  };

  ProductShape dense;
  std::uint32_t packed_elements = 0;
  std::vector<Matrix> matrices;
  std::vector<Start> starts;
  std::vector<Product> products;
  std::vector<RowNumber> sources;  // By product, group and term.
};

// Where the rows and lanes of a tile lie in a stored tensor.
struct Walk {
  static constexpr std::uint8_t kActive = UINT8_MAX;

  // Each level's number among the spectators, or kActive. It begins with an active level, and
  // leaves out the spectators after the last.
  std::vector<std::uint8_t> levels;
  std::size_t spectators = 0;        // Among those.
  std::size_t first_contiguous = 0;  // From this level on all are active, if the tensor's last is.
  Trellis tensor;                    // By value.
  Trellis tile;  // Of the active levels, with a root for each sector of the spectators.
};

// All that differs from block to block.
struct BlockTrellises {
  Trellis lanes, input, output;
};

struct PassTables {
  PassTables(const ChargeTable& charges, const SectorTensor& before, const Cut& block_cut,
             const SectorPassShape& shape);

  BlockTrellises of_block(std::uint64_t block) const;

  Bytes heap_bytes() const;
  Bytes block_bytes() const {
    return lanes.heap_bytes() + input.tensor.heap_bytes() + output.tensor.heap_bytes();
  }
  // Two tiles and a chunk.
  std::uint64_t thread_rows() const { return 2 * tile_rows + chunk_rows; }

  std::size_t spectators = 0;  // Levels.
  std::size_t sectors = 0;     // Of the spectators, the largest first. They are the roots of:
  Trellis lanes;
  Walk input, output;
  std::vector<StepTables> steps;
  std::vector<std::uint32_t> output_starts;  // By sector.
  std::vector<RowNumber> output_rows;        // In the order in which the walk meets them.
  std::uint64_t output_elements = 0;         // Of a block, on average.
  std::uint32_t tile_rows = 1, chunk_rows = 0;
  Bytes building_bytes = 0;  // That the constructor needed besides.
};

}  // namespace harrow::sectors
