// Moves elements between a symmetric tensor and its tiles, and multiplies those, for each
// instruction set.
#pragma once

#include "tensor/lift.h"
#include "tensor/sectors/tables.h"

namespace harrow::sectors {

struct PieceStart {
  std::byte* data = nullptr;
  Scale<> scale;  // Applied on the way to the tile.
};

struct TileCopy {
  const PieceStart* pieces = nullptr;
  const Place* places = nullptr;
  std::size_t count = 0;  // Of places. Stretches have so many for each lane.
  Row* rows = nullptr;
  const RowNumber* order = nullptr;  // Only for scattering, as is the next.
  bool streams = false;              // Whole cache lines may go past the caches.
};

// Lanes that are neighbours in the tensor, from `shift` after each place.
struct LaneRun {
  std::uint32_t shift = 0, first = 0, lanes = 0;
};

// output[g][c] = the sum over k of rows[sources[g][k]] * matrix[c][k].
struct ShortProduct {
  const Row* rows = nullptr;
  const RowNumber* sources = nullptr;
  const std::byte* matrix = nullptr;
  Row* output = nullptr;
  std::size_t groups = 0, columns = 0;
  bool is_screened = false;
  const Lift* lift = nullptr;  // If the sums are lifted, with each real product by itself.
};

struct TileMoves {
  struct OneWay {
    // Gathering returns the sum of the squares, with some counted twice.
    double (*run)(TileCopy copy, LaneRun run);
    void (*stretches)(TileCopy copy, const std::uint32_t* rows, std::uint32_t lanes);
  };

  OneWay gather, scatter;
  void (*pick)(const Row* rows, std::span<const RowNumber> numbers, Row* picked);
  // By the number of terms, from 1. Each stops before a group that may need care, and returns how
  // many it has done.
  std::array<std::size_t (*)(const ShortProduct&, const Dither&), kPlainTerms> multiply;
};

const TileMoves& tile_moves(ElementType type);

}  // namespace harrow::sectors
