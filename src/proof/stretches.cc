#include "proof/stretches.h"

#include <algorithm>
#include <cmath>

#include "base/confinement.h"
#include "base/hang_detection/tick.h"

namespace harrow::proof {

Stretches::Stretches(const PositiveSites& sites, const Sweep& sweep)
    : sites_(sites),
      network_(sites.norm().network),
      holders_(norms::holders_of(network_)),
      ranks_(sweep.leaves.size()),
      places_(sweep.leaves.size()) {
  const std::size_t layers = sites.norm().leaves_per_site();
  for (const Stage& stage : sweep.stages) {
    for (const TensorId site : stage.sites) {
      for (std::size_t layer = 0; layer < layers; ++layer) order_.push_back(site * layers + layer);
    }
  }
  for (std::size_t i = 0; i < order_.size(); ++i) ranks_[order_[i]] = places_[sweep.leaves[i]] = i;
}

double Stretches::log2_of(const Stage& stage, const Intermediate& taken) {
  heed_confinement();
  const auto is_taken = [&](TensorId leaf) {
    return taken.begin <= places_[leaf] && places_[leaf] < taken.end;
  };
  double sum = 0;
  for (std::size_t rank = stage.begin; rank < stage.end; ++rank) {
    hang_detection::tick();
    const TensorId leaf = order_[rank];
    if (is_taken(leaf)) continue;
    const auto is_earlier = [&](TensorId other) { return ranks_[other] < rank || is_taken(other); };
    Indices from, to;
    for (const IndexId index : network_.inputs[leaf])
      (std::ranges::any_of(holders_[index], is_earlier) ? from : to).push_back(index);
    sum += log2_of_leaf(leaf, from, to);
  }
  return sum;
}

double Stretches::log2_of_leaf(TensorId leaf, const Indices& from, const Indices& to) {
  const auto [found, is_new] = known_.try_emplace({leaf, from});
  if (is_new) {
    const ScaledLeaf scaled(sites_.read_leaf(leaf));
    const Matrix map = as_map(network_, leaf, scaled.entries, from, to);
    found->second = std::log2(operator_norm_of_sizes(map)) + static_cast<double>(scaled.exp2);
  }
  return found->second;
}

}  // namespace harrow::proof
