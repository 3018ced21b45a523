#include "plan/block_map.h"

#include <algorithm>

#include "base/error.h"

namespace harrow {

BlockMap::BlockMap(Rank gang_size) : size_(gang_size) {
  if (gang_size == 0) throw Corrupt("a block map needs a member");
}

BlockMap::BlockMap(const Weights& weights) : size_(weights.size()) {
  if (weights.empty() || std::ranges::min(weights) == 0) {
    throw Corrupt("a block map for {} members needs a weight above zero for each", weights.size());
  }
  heaviest_ = std::ranges::max(weights);
  before_.reserve(weights.size() + 1);
  before_.push_back(0);
  for (std::uint64_t weight : weights) before_.push_back(before_.back() + weight);
}

Weights BlockMap::weights() const {
  Weights weights;
  for (Rank rank = 0; rank < size_; ++rank) weights.push_back(block_share(rank).weight);
  return weights;
}

Rank BlockMap::owner(std::uint64_t block, std::uint64_t blocks) const {
  const std::uint64_t place = block * total() / blocks;
  if (heaviest_ * size() == total()) return static_cast<Rank>(place / heaviest_);
  return static_cast<Rank>(std::ranges::upper_bound(before_, place) - before_.begin() - 1);
}

}  // namespace harrow
