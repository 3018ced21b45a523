#include "plan/order/reroot.h"

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

unsigned wider_side(const Tree& tree, TensorId node) {
  const auto [left, right] = tree.nodes()[node].children;
  return tree.nodes()[right].figures.width > tree.nodes()[left].figures.width;
}

// Walks the root down the stem that begins at its child `ahead`.
void try_walk(Tree& tree, TensorId ahead) {
  const TensorId root = tree.nodes().size() - 1;
  const Score before = tree.scoring().score(tree.totals());
  Tensors passed;  // The subtree that was behind the root before each rotation.
  while (!tree.is_leaf(ahead) && tree.nodes()[ahead].figures.elements > kFusedOperand) {
    const Tree::Rotation rotation =
        tree.consider(root, tree.side_of(root, ahead), 1 - wider_side(tree, ahead));
    tree.rotate(rotation);
    passed.push_back(rotation.lowered);
    ahead = rotation.lifted;
  }
  if (tree.scoring().score(tree.totals()) < before) return;
  for (; !passed.empty(); passed.pop_back()) {
    const unsigned side = 1 - tree.side_of(root, ahead);
    const TensorId behind = tree.nodes()[root].children[side];
    tree.rotate(tree.consider(root, side, 1 - tree.side_of(behind, passed.back())));
    ahead = behind;
  }
}

}  // namespace

void reroot(Tree& tree) {
  if (tree.graph().size() < 3) return;
  const auto [left, right] = tree.nodes().back().children;
  try_walk(tree, left);
  if (std::ranges::count(tree.nodes().back().children, right) > 0) try_walk(tree, right);
}

}  // namespace harrow::order
