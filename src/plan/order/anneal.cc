#include "plan/order/anneal.h"

#include <algorithm>
#include <cmath>

#include "plan/order/slicing.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

constexpr std::size_t kMostDescents = 12;
constexpr double kLeastDescent = 1e-9;

// In bits beyond `limit`, of the larger of the two steps' operands.
double operand_growth(const Tree& tree, const Tree::Rotation& rotation, double limit) {
  const auto width = [&](TensorId node) { return tree.nodes()[node].figures.width; };
  const double kept = width(rotation.kept);
  const double lifted = width(rotation.lifted);
  const double lowered = width(rotation.lowered);
  return std::max({limit, std::min(kept, lowered), std::min(rotation.new_middle.width, lifted)}) -
         std::max({limit, std::min(kept, lifted), std::min(width(rotation.middle), lowered)});
}

// In doublings of work.
double rise(const Tree& tree, const Tree::Rotation& rotation, const Cooling& cooling) {
  const Tree::Figures& parent = tree.nodes()[rotation.parent].figures;
  const Tree::Figures& middle = tree.nodes()[rotation.middle].figures;
  const double ratio =
      (rotation.new_parent.cost + rotation.new_middle.cost) / (parent.cost + middle.cost);
  const double limit = cooling.width_limit;
  double excess = std::max(rotation.new_middle.width, limit) - std::max(middle.width, limit);
  if (std::isfinite(cooling.operand_limit)) {
    excess += operand_growth(tree, rotation, cooling.operand_limit);
  }
  return std::log2(ratio) + kExcessPenalty * excess;
}

void shake(Tree& tree, double temperature, const Cooling& cooling, Random& random) {
  for (TensorId parent = tree.graph().size(); parent < tree.nodes().size(); ++parent) {
    const auto& children = tree.nodes()[parent].children;
    const std::uint64_t choice = random.bits();
    unsigned side = choice & 1;
    if (tree.is_leaf(children[side])) side = 1 - side;
    if (tree.is_leaf(children[side])) continue;
    const Tree::Rotation rotation = tree.consider(parent, side, (choice >> 1) & 1);
    const double uphill = rise(tree, rotation, cooling);
    if (uphill <= 0 || uphill < -temperature * std::log2(random.fraction())) tree.rotate(rotation);
  }
}

// Takes the best rotation at each step, if it helps. False if none did.
bool descend(Tree& tree, const Cooling& cooling) {
  bool moved = false;
  for (TensorId parent = tree.graph().size(); parent < tree.nodes().size(); ++parent) {
    std::optional<Tree::Rotation> best;
    double least_rise = -kLeastDescent;
    for (unsigned side : {0, 1}) {
      if (tree.is_leaf(tree.nodes()[parent].children[side])) continue;
      for (unsigned kept_side : {0, 1}) {
        const Tree::Rotation rotation = tree.consider(parent, side, kept_side);
        const double uphill = rise(tree, rotation, cooling);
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

void settle(Tree& tree, const Cooling& cooling, Effort& effort) {
  for (std::size_t pass = 0; pass < kMostDescents; ++pass) {
    effort.spend(tree.graph().size());
    if (!descend(tree, cooling)) return;
  }
}

double temperature_at(const Cooling& cooling, std::size_t pass) {
  return std::lerp(cooling.temperature, kCold, static_cast<double>(pass) / cooling.passes);
}

}  // namespace

void anneal(Tree& tree, const Cooling& cooling, Random& random, Effort& effort) {
  anneal_with_slicing(tree, cooling, tree.slicing().size(), random, effort);
}

void anneal_with_slicing(Tree& tree, const Cooling& cooling, std::size_t fixed, Random& random,
                         Effort& effort) {
  for (std::size_t pass = 0; pass < cooling.passes && effort.spend(tree.graph().size()); ++pass) {
    shake(tree, temperature_at(cooling, pass), cooling, random);
    if (pass % kPassesPerTrade != 0 || tree.slicing().size() == fixed) continue;
    trade_slice(tree, {fixed, cooling.width_limit, tree.scoring().min_slices()}, random);
    effort.spend(kRotationsPerSlicingTensor * tree.graph().size());
  }
  settle(tree, cooling, effort);
}

}  // namespace harrow::order
