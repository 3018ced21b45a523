#include "plan/layout/observing.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

namespace harrow::layout {
namespace {

Modes changed_by(const ModeTree::Branch& branch) {
  return without(branch.columns, branch.rows);
}

// As many blocks as before, by the modes that the fewest of the branches change. They suit the
// first branch, whatever that costs in the size of a block.
Modes next_block_modes(const ModeTree& tree, const std::vector<std::uint32_t>& branches,
                       const Modes& before) {
  std::map<std::uint32_t, int> changes;
  for (const std::uint32_t branch : branches) {
    for (const Mode mode : changed_by(tree.branches()[branch])) ++changes[mode.id];
  }
  const ModeTree::Branch& first = tree.branches()[branches.front()];
  Modes free = without(tree[first.cut].modes, changed_by(first));
  std::ranges::sort(free, {}, [&](Mode mode) {
    return std::tuple(changes[mode.id], !contains(before, mode), mode.id);
  });
  Modes chosen;
  for (const Mode mode : free) {
    if (elements_of(chosen) < elements_of(before)) chosen.push_back(mode);
  }
  return followed_by(shared_with(before, chosen), without(chosen, before));
}

}  // namespace

std::vector<ObservedLayout> layouts_to_observe(const ModeTree& tree,
                                               std::vector<std::uint32_t> branches,
                                               const Modes& block_modes) {
  std::vector<ObservedLayout> layouts{{block_modes}};
  while (true) {
    ObservedLayout& layout = layouts.back();
    for (const std::uint32_t branch : std::exchange(branches, {})) {
      const bool fits =
          shared_with(changed_by(tree.branches()[branch]), layout.block_modes).empty();
      (fits ? layout.branches : branches).push_back(branch);
    }
    if (branches.empty()) return layouts;
    layouts.push_back({next_block_modes(tree, branches, block_modes)});
  }
}

}  // namespace harrow::layout
