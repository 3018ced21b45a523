// Which states of the spectators are the lanes of each tile. See tables.h.
#pragma once

#include <functional>

#include "tensor/sectors/tables.h"
#include "tensor/sectors/tunables.h"

namespace harrow::sectors {

// Spare lanes are zeros.
struct TileLanes {
  std::uint32_t sector = 0;
  std::uint32_t first = 0;  // The first lane's state, among those of the sector.
  std::uint32_t count = 0;
  std::array<std::uint32_t, kMostLanes> in_hand{};  // The place of the blocks' legs' state.
  std::array<LaneKey, kMostLanes> input{}, output{};
};

// Each thread takes an equal stretch of every sector's tiles. Who gets the odd ones goes round.
void for_each_tile(const PassTables& tables, const BlockTables& block, ElementType element,
                   Share share, const std::function<void(const TileLanes&)>& visit);

}  // namespace harrow::sectors
