// Moves elements between a symmetric tensor and its tiles or its pieces, for each instruction set.
#pragma once

#include "tensor/sectors/tile_lanes.h"

namespace harrow::sectors {

// Of a block's elements, which lie together in a piece too.
struct Stretch {
  std::uint32_t piece = 0, offset = 0, elements = 0;
};

// The part of a block after one state of the levels before a cut. It depends only on their charge.
struct Slab {
  std::vector<Stretch> stretches;  // Those of each piece are in that piece's order.
  std::uint64_t elements = 0;
};

struct PieceCursor {
  std::byte* next = nullptr;
  Scale<> scale;  // Applied on the way to the block.
};

// output[g][c] = the sum over k of rows[sources[g][k]] * matrix[c][k].
struct ShortProduct {
  const Row* rows = nullptr;
  const RowNumber* sources = nullptr;
  const std::byte* matrix = nullptr;
  Row* output = nullptr;
  std::size_t groups = 0, columns = 0;
};

struct TileMoves {
  void (*gather)(const Walk& walk, const Trellis& block, const TileLanes& lanes,
                 const Source& tensor, Row* rows);
  void (*scatter)(const Walk& walk, const Trellis& block, const TileLanes& lanes, const Row* rows,
                  const RowNumber* order, std::byte* tensor);
  void (*pick)(const Row* rows, std::span<const RowNumber> numbers, Row* picked);
  // These copy `count` slabs that follow each other.
  void (*to_block)(const Slab& slab, std::uint32_t count, std::byte* block, PieceCursor* pieces);
  void (*from_block)(const Slab& slab, std::uint32_t count, std::byte* block, PieceCursor* pieces);
  // By the number of terms, from 1. Each stops before a group that may need care, and returns how
  // many it has done.
  std::array<std::size_t (*)(const ShortProduct&, const Dither&), kPlainTerms> multiply;
};

const TileMoves& tile_moves(ElementType type);

}  // namespace harrow::sectors
