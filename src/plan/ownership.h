// The map from blocks to a gang's members: consecutive ranges that differ by at most one block.
// Neighbouring blocks share an owner, so an exchange of the last block modes stays mostly at home.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/units.h"

namespace harrow {

struct BlockRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
  bool contains(std::uint64_t block) const { return begin <= block && block < end; }
};

constexpr Rank block_owner(std::uint64_t block, std::uint64_t blocks, Rank gang_size) {
  return static_cast<Rank>(block * gang_size / blocks);
}

constexpr BlockRange owned_blocks(Rank rank, std::uint64_t blocks, Rank gang_size) {
  return {divide_up(rank * blocks, gang_size), divide_up((rank + 1) * blocks, gang_size)};
}

}  // namespace harrow
