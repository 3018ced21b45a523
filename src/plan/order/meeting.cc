#include "plan/order/meeting.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

StepSizes sizes_of(const Tree& tree, TensorId step) {
  const auto elements = [&](TensorId node) { return tree.nodes()[node].figures.elements; };
  const auto [left, right] = tree.nodes()[step].children;
  return {elements(left), elements(right), elements(step)};
}

double elements_held(const Tree& tree, TensorId step) {
  return tree.scoring().step_elements(sizes_of(tree, step));
}

TensorId heaviest_step(const Tree& tree) {
  const auto steps = std::views::iota(TensorId(tree.graph().size()), TensorId(tree.nodes().size()));
  return std::ranges::max(steps, {}, [&](TensorId step) { return elements_held(tree, step); });
}

// By the memory of single steps. The tree's own peak may be that of a tensor which is never whole.
Score score_of(const Tree& tree) {
  Totals totals = tree.totals();
  totals.peak_width = std::log2(elements_held(tree, heaviest_step(tree)));
  return tree.scoring().score(totals);
}

Score score_after(Tree& tree, const Tree::Rotation& rotation) {
  tree.rotate(rotation);
  const Score score = score_of(tree);
  tree.rotate(tree.consider(rotation.parent, 0, 0));
  return score;
}

// Of those at the step that holds the most, the one that most improves the score.
std::optional<Tree::Rotation> best_rotation(Tree& tree) {
  const TensorId heaviest = heaviest_step(tree);
  if (sizes_of(tree, heaviest).operand() <= kFusedOperand) return std::nullopt;

  std::optional<Tree::Rotation> best;
  Score least = score_of(tree);
  // Undoing a rotation may swap a node's children, so they are named and not numbered.
  for (const auto middles = tree.nodes()[heaviest].children; TensorId middle : middles) {
    if (tree.is_leaf(middle)) continue;
    for (const auto children = tree.nodes()[middle].children; TensorId kept : children) {
      const Tree::Rotation rotation =
          tree.consider(heaviest, tree.side_of(heaviest, middle), tree.side_of(middle, kept));
      const Score score = score_after(tree, rotation);
      if (Score{score.excess, score.seconds * kNearlyOne} >= least) continue;
      best = rotation;
      least = score;
    }
  }
  return best;
}

}  // namespace

void lighten_meeting(Tree& tree, Effort& effort) {
  if (!tree.totals().is_long()) return;
  while (const std::optional<Tree::Rotation> rotation = best_rotation(tree)) {
    tree.rotate(*rotation);
    if (!effort.spend(kRotationsPerSlicingTensor * tree.graph().size())) return;
  }
}

}  // namespace harrow::order
