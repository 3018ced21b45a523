// Which states of the spectators are the lanes of each tile. See tables.h.
#pragma once

#include <functional>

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
  std::uint32_t first = 0;  // The first lane's state, among those of the sector.
  std::uint32_t count = 0;
  Digit digits[kMostLegs + 1][kMostLanes];  // By level. After the last, the offsets are zero.
};

// One of the threads that share a pass.
struct Share {
  std::uint64_t task = 0, tasks = 1;
};

// Each thread takes an equal stretch of every sector's tiles. Who gets the odd ones goes round.
void for_each_tile(const PassTables& tables, const BlockTrellises& block, ElementType element,
                   Share share, const std::function<void(const TileLanes&)>& visit);

}  // namespace harrow::sectors
