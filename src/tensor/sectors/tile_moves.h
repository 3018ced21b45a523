// Moves the rows of a tile between a symmetric tensor and a buffer, for each instruction set.
#pragma once

#include "tensor/sectors/tables.h"
#include "tensor/sectors/tunables.h"

namespace harrow::sectors {

// The state of the spectators in each lane of a tile. Spare lanes repeat the last.
struct TileLanes {
  struct Digit {
    std::uint32_t value = 0;
    std::uint32_t state = 0;   // Among those of that value, if the level is part of a cut.
    std::uint32_t offset = 0;  // Among the states of this level and the later ones.
  };

  std::uint32_t sector = 0;
  std::uint32_t count = 0;
  Digit digits[kMostLegs + 1][kMostLanes];  // By level. After the last, the offsets are zero.
};

struct TileMoves {
  void (*gather)(const Walk& walk, const Trellis& block, const TileLanes& lanes, const Source& tensor, Row* rows);
  void (*scatter)(const Walk& walk, const Trellis& block, const TileLanes& lanes, const Row* rows, const RowNumber* order, std::byte* tensor);
  void (*pick)(const Row* rows, std::span<const RowNumber> numbers, Row* picked);
};

const TileMoves& tile_moves(ElementType type);

}  // namespace harrow::sectors
