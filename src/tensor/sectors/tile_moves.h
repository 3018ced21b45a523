// Moves elements between a symmetric tensor and its tiles, for each instruction set.
#pragma once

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
  bool streams = false;              // Its stretches are whole cache lines, to go past the caches.
};

// Lanes that are neighbours in the tensor, from `shift` after each place.
struct LaneRun {
  std::uint32_t shift = 0, first = 0, lanes = 0;
};

struct TileMoves {
  struct OneWay {
    // Gathering returns the sum of the squares, with some counted twice.
    double (*run)(TileCopy copy, LaneRun run);
    double (*stretches)(TileCopy copy, const std::uint32_t* rows, std::uint32_t lanes);
  };

  OneWay gather, gather_with_excess, scatter;  // The first ignores Scale::excess.
  void (*pick)(const Row* rows, std::span<const RowNumber> numbers, Row* picked);
};

const TileMoves& tile_moves(ElementType type);

}  // namespace harrow::sectors
