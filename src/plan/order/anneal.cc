#include "plan/order/anneal.h"

#include <algorithm>
#include <cmath>

#include "plan/order/slicing.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

constexpr std::size_t kMostDescents = 12;
constexpr double kLeastDescent = 1e-9;

// In doublings of work.
double rise(const Tree& tree, const Tree::Rotation& rotation, double width_limit) {
  const Tree::Figures& parent = tree.nodes()[rotation.parent].figures;
  const Tree::Figures& middle = tree.nodes()[rotation.middle].figures;
  const double ratio =
      (rotation.new_parent.cost + rotation.new_middle.cost) / (parent.cost + middle.cost);
  const double excess =
      std::max(rotation.new_middle.width, width_limit) - std::max(middle.width, width_limit);
  return std::log2(ratio) + kExcessPenalty * excess;
}

void shake(Tree& tree, double temperature, double width_limit, Random& random) {
  for (TensorId parent = tree.graph().size(); parent < tree.nodes().size(); ++parent) {
    const auto& children = tree.nodes()[parent].children;
    const std::uint64_t choice = random.bits();
    unsigned side = choice & 1;
    if (tree.is_leaf(children[side])) side = 1 - side;
    if (tree.is_leaf(children[side])) continue;
    const Tree::Rotation rotation = tree.consider(parent, side, (choice >> 1) & 1);
    const double uphill = rise(tree, rotation, width_limit);
    if (uphill <= 0 || uphill < -temperature * std::log2(random.fraction())) tree.rotate(rotation);
  }
}

// Takes the best rotation at each step, if it helps. False if none did.
bool descend(Tree& tree, double width_limit) {
  bool moved = false;
  for (TensorId parent = tree.graph().size(); parent < tree.nodes().size(); ++parent) {
    std::optional<Tree::Rotation> best;
    double least_rise = -kLeastDescent;
    for (unsigned side : {0, 1}) {
      if (tree.is_leaf(tree.nodes()[parent].children[side])) continue;
      for (unsigned kept_side : {0, 1}) {
        const Tree::Rotation rotation = tree.consider(parent, side, kept_side);
        const double uphill = rise(tree, rotation, width_limit);
        if (uphill >= least_rise) continue;
        best = rotation;
        least_rise = uphill;
      }
    }
    if (best) tree.rotate(*best);
    moved |= best.has_value();
  }
  return moved;
}

void settle(Tree& tree, double width_limit, Effort& effort) {
  for (std::size_t iteration = 0; iteration < kMostDescents; ++iteration) {
    effort.spend(tree.graph().size());
    if (!descend(tree, width_limit)) return;
  }
}

double temperature_at(const Cooling& cooling, std::size_t iteration) {
  return std::lerp(cooling.temperature, kCold, static_cast<double>(iteration) / cooling.iterations);
}

}  // namespace

void anneal(Tree& tree, const Cooling& cooling, Random& random, Effort& effort) {
  anneal_with_slicing(tree, cooling, tree.slicing().size(), random, effort);
}

void anneal_with_slicing(Tree& tree, const Cooling& cooling, std::size_t fixed, Random& random,
                         Effort& effort) {
  for (std::size_t iteration = 0;
       iteration < cooling.iterations && effort.spend(tree.graph().size()); ++iteration) {
    shake(tree, temperature_at(cooling, iteration), cooling.width_limit, random);
    if (iteration % kIterationsPerTrade != 0 || tree.slicing().size() == fixed) continue;
    trade_slice(tree, {fixed, cooling.width_limit, tree.scoring().min_slices()}, random);
    effort.spend(kRotationsPerSlicingTensor * tree.graph().size());
  }
  settle(tree, cooling.width_limit, effort);
}

}  // namespace harrow::order
