// The map from blocks to a gang's members: consecutive ranges, as long as the members' weights say.
// Neighbouring blocks share an owner, so an exchange of the last block modes stays mostly at home.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace harrow {

struct BlockRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
  bool contains(std::uint64_t block) const { return begin <= block && block < end; }
};

// By rank. Only their ratios count.
using Weights = std::vector<std::uint64_t>;

// One member's part of every blocked value. Its memory bound depends on nothing else.
struct BlockShare {
  std::uint64_t weight = 1;
  std::uint64_t total = 1;

  // Wherever its range begins.
  std::uint64_t most_blocks(std::uint64_t blocks) const {
    return divide_up(blocks * weight, total);
  }
};

class BlockMap {
 public:
  // Ranges that differ by at most one block.
  explicit BlockMap(Rank gang_size) : BlockMap(Weights(gang_size, 1)) {}
  // Throws Corrupt if there are none, or one is zero.
  explicit BlockMap(const Weights& weights);

  Rank size() const { return static_cast<Rank>(before_.size() - 1); }
  BlockShare block_share(Rank rank) const { return {before_[rank + 1] - before_[rank], total()}; }

  BlockRange owned(Rank rank, std::uint64_t blocks) const {
    return {divide_up(before_[rank] * blocks, total()),
            divide_up(before_[rank + 1] * blocks, total())};
  }
  Rank owner(std::uint64_t block, std::uint64_t blocks) const;

  // No member owns more.
  std::uint64_t most_blocks(std::uint64_t blocks) const {
    return BlockShare{heaviest_, total()}.most_blocks(blocks);
  }

  // The block in which a member's exact part begins, even if the member owns none.
  std::uint64_t nearest_block(Rank rank, std::uint64_t blocks) const {
    return before_[rank] * blocks / total();
  }

 private:
  std::uint64_t total() const { return before_.back(); }

  std::vector<std::uint64_t> before_;  // The weight of all lower ranks; lastly, of all.
  std::uint64_t heaviest_ = 0;
};

}  // namespace harrow
