#include "plan/layout/invariants.h"

#include <queue>

namespace harrow::layout {

double invariant_elements(const ModeTree& tree) {
  double elements = 0;
  for (TreeId id = 0; id < tree.size(); ++id) {
    if (!tree[id].varies || tree[id].is_leaf()) continue;
    for (TreeId child : {tree[id].main, tree[id].operand}) {
      if (!tree[child].varies) elements += tree[child].elements;
    }
  }
  return elements;
}

std::vector<bool> choose_kept(const ModeTree& tree, double most_elements) {
  std::priority_queue<std::pair<double, TreeId>> candidates;
  const auto offer_children = [&](const TreeNode& parent) {
    if (parent.is_leaf()) return;
    for (TreeId id : {parent.main, parent.operand}) {
      const TreeNode& node = tree[id];
      if (!node.varies) candidates.emplace((node.multiply_adds + node.leaves) / node.elements, id);
    }
  };
  for (TreeId id = 0; id < tree.size(); ++id) {
    if (tree[id].varies) offer_children(tree[id]);
  }

  std::vector<bool> kept(tree.size());
  while (!candidates.empty()) {
    const TreeId id = candidates.top().second;
    candidates.pop();
    if (tree[id].elements <= most_elements) {
      kept[id] = true;
      most_elements -= tree[id].elements;
    } else {
      offer_children(tree[id]);
    }
  }
  return kept;
}

}  // namespace harrow::layout
