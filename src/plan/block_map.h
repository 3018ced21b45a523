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
  // Ranges that differ by at most one block. It takes no memory, however large the gang.
  explicit BlockMap(Rank gang_size);
  // Throws Corrupt if there are none, or one is zero.
  explicit BlockMap(const Weights& weights);

  Rank size() const { return size_; }
  BlockShare block_share(Rank rank) const { return {before(rank + 1) - before(rank), total()}; }

  Weights weights() const;

  BlockRange owned(Rank rank, std::uint64_t blocks) const {
    return {divide_up(before(rank) * blocks, total()),
            divide_up(before(rank + 1) * blocks, total())};
  }
  Rank owner(std::uint64_t block, std::uint64_t blocks) const;

  // No member owns more.
  std::uint64_t most_blocks(std::uint64_t blocks) const {
    return BlockShare{heaviest_, total()}.most_blocks(blocks);
  }

  // The block in which a member's exact part begins, even if the member owns none.
  std::uint64_t nearest_block(Rank rank, std::uint64_t blocks) const {
    return before(rank) * blocks / total();
  }

 private:
  // The weight of all lower ranks.
  std::uint64_t before(Rank rank) const { return before_.empty() ? rank : before_[rank]; }
  std::uint64_t total() const { return before(size_); }

  Rank size_ = 0;
  std::vector<std::uint64_t> before_;  // Empty if each weighs 1.
  std::uint64_t heaviest_ = 1;
};

}  // namespace harrow
