// The tables of a pass over a symmetric tensor.
//
// The legs that no step touches are the spectators. The lanes of a tile are states of them that
// have one charge, so all lanes have the same allowed states of the other legs. Those are its rows.
// A step is then a short list of small dense products, one for each charge of the legs that it
// sums. Each reads its rows through a table, and writes them one after the other.
//
// A large tile is cut once more in the same way. A *stage* is a few steps that touch only some of
// its legs. Each state of the others is a *chunk*, which stays in the nearest caches during those
// steps.
#pragma once

#include "tensor/matrix_product.h"
#include "tensor/sectors/walk.h"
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
  std::uint32_t first_element = 0;  // These repeat the matrix's, for the kernel.
  std::uint16_t terms = 0, columns = 0;
};

struct StepTables {
  // Where each kind of chunk begins in the two lists below, and then their ends.
  struct Start {
    std::uint32_t product = 0, source = 0;
  };

  ProductShape dense;
  std::uint32_t packed_elements = 0, most_terms = 0;
  std::vector<Matrix> matrices;
  std::vector<Start> starts;
  std::vector<Product> products;
  std::vector<RowNumber> sources;  // By product, group and term.
};

// One of a single step has no tables: its only chunk is the tile, and that one's kind is its
// sector.
struct Stage {
  struct Start {
    std::uint32_t chunk = 0, source = 0;
  };

  std::uint32_t steps = 1;
  std::vector<Start> starts;         // By sector of the spectators, and then the ends.
  std::vector<std::uint32_t> kinds;  // By chunk. Those of one kind have the same charge.
  std::vector<RowNumber> sources;  // In place of the first step's: by chunk, its rows in the tile.
};

// Lists the states of the spectators, but for the blocks' legs.
struct LaneTables {
  struct Level {
    std::vector<LaneKey> input, output;  // By value.
  };

  Sectors roots;
  Trellis trellis;
  std::vector<Level> levels;
};

// All that differs from block to block.
struct BlockTables {
  std::vector<Charge> hand;
  std::vector<Storage::Slab> input, output;
};

struct PassTables {
  PassTables(const ChargeTable& charges, const SectorTensor& before, const Cut& block_cut,
             const SectorPassShape& shape, const Packing& of_input, const Packing& of_output,
             Deals& deals);

  BlockTables of_block(std::uint64_t block) const;

  Bytes heap_bytes() const;
  // For each block in hand, and for each thread that works on it.
  Bytes block_bytes() const;
  std::size_t most_requested_lines() const;
  // Two tiles, two chunks and the rows picked for a product, or else a slab.
  std::uint64_t thread_rows(ElementType element) const;

  ChargeGroup group;
  SectorTensor after;
  Storage stored_input, stored_output;
  std::uint64_t output_elements = 0;  // Of a block, on average.
  std::vector<Charge> sectors;        // Of the spectators, the largest first.
  Walk input, output;
  LaneTables lanes;
  std::vector<StepTables> steps;
  std::vector<Stage> stages;
  std::vector<std::uint32_t> output_starts;  // By sector.
  std::vector<RowNumber> output_rows;        // In the order in which the walk meets them.
  std::uint32_t tile_rows = 1, chunk_rows = 1, picked_rows = 0;
  Bytes building_bytes = 0;  // That the constructor needed besides.
};

}  // namespace harrow::sectors
