#include "plan/sectors/operands.h"

#include <unordered_set>

#include "base/hang_detection/tick.h"
#include "plan/sectors/tunables.h"

namespace harrow::sectors {
namespace {

using layout::ModeTree;
using layout::TreeId;
using layout::TreeNode;

// The child with more work in it, and then the other.
std::pair<TreeId, TreeId> children(const ModeTree& tree, TreeId id) {
  const TreeId main = tree[id].main, operand = tree[id].operand;
  if (tree[operand].multiply_adds > tree[main].multiply_adds) return {operand, main};
  return {main, operand};
}

// The dense size of the running tensor.
class Front {
 public:
  Front(const ModeTree& tree, std::size_t modes, std::span<const TreeId> sites)
      : tree_(tree), holders_(modes), met_(modes) {
    for (const TreeId site : sites) count(holders_, site, 1);
    count(holders_, tree.root(), 1);
  }

  // Returns the sum of its sizes, relative to the first.
  double absorb(std::span<const TreeId> sites) {
    double size = 1, sum = 0;
    for (const TreeId site : sites) {
      sum += size *= growth(site);
      count(met_, site, 1);
    }
    return sum;
  }

  void give_back(std::span<const TreeId> sites) {
    for (const TreeId site : sites) count(met_, site, -1);
  }

  void sort_greedily(std::span<TreeId> sites) {
    for (std::span rest = sites; !rest.empty(); rest = rest.subspan(1)) {
      hang_detection::tick();
      const std::span near = rest.first(std::min(rest.size(), kSitesInView));
      const auto best =
          std::ranges::min_element(near, {}, [this](TreeId site) { return growth(site); });
      std::rotate(near.begin(), best, best + 1);
      count(met_, rest.front(), 1);
    }
    give_back(sites);
  }

 private:
  double growth(TreeId site) const {
    double opened = 1, closed = 1;
    for (const Mode mode : tree_[site].modes) {
      if (met_[mode.id] == 0) opened *= mode.size;
      if (met_[mode.id] + 1 == holders_[mode.id]) closed *= mode.size;
    }
    return opened / closed;
  }

  void count(std::vector<int>& counts, TreeId site, int change) const {
    for (const Mode mode : tree_[site].modes) counts[mode.id] += change;
  }

  const ModeTree& tree_;
  std::vector<int> holders_, met_;  // By mode id.
};

}  // namespace

std::vector<TreeId> leaves_of(const ModeTree& tree, TreeId top) {
  std::vector<TreeId> leaves;
  for (std::vector left{top}; !left.empty();) {
    const TreeId id = left.back();
    left.pop_back();
    if (tree[id].is_leaf()) {
      leaves.push_back(id);
    } else {
      left.insert(left.end(), {tree[id].main, tree[id].operand});
    }
  }
  return leaves;
}

std::vector<TreeId> sites_in_turn(const ModeTree& tree, std::size_t modes, double most,
                                  std::span<const std::uint32_t> conjugates) {
  const auto parts_conjugates = [&](TreeId id) {
    if (conjugates.empty() || tree[id].leaves > kMostLeavesOfOperand) return false;
    const std::vector<TreeId> leaves = leaves_of(tree, children(tree, id).first);
    return std::ranges::any_of(
        leaves, [&](TreeId leaf) { return std::ranges::count(leaves, conjugates[leaf]) == 0; });
  };
  std::vector<TreeId> branches;  // The last to be absorbed comes first.
  TreeId foot = tree.root();
  for (; !tree[foot].is_leaf() && !parts_conjugates(foot); foot = children(tree, foot).first)
    branches.push_back(children(tree, foot).second);

  std::vector<TreeId> sites{foot};
  std::vector<std::size_t> ends{1};
  for (; !branches.empty(); branches.pop_back()) {
    for (std::vector left{branches.back()}; !left.empty();) {
      const TreeId id = left.back();
      left.pop_back();
      const TreeNode& node = tree[id];
      if (node.is_leaf() ||
          (node.elements <= most && node.multiply_adds <= kWorkPerOperandElement * most &&
           node.leaves <= kMostLeavesOfOperand)) {
        sites.push_back(id);
      } else {
        left.insert(left.end(), {children(tree, id).first, children(tree, id).second});
      }
    }
    ends.push_back(sites.size());
  }

  Front front(tree, modes, sites);
  const auto improve = [&](std::span<TreeId> own) {
    std::vector<TreeId> greedy(own.begin(), own.end());
    front.sort_greedily(greedy);
    const double cost = front.absorb(greedy);
    front.give_back(greedy);
    if (cost * kClearlyCheaper < front.absorb(own)) std::ranges::copy(greedy, own.begin());
  };
  for (std::size_t begin = 0; const std::size_t end : ends) {
    improve(std::span(sites).subspan(begin, end - begin));
    begin = end;
  }
  // Several branches may share an end of a lattice, and are then better absorbed together.
  for (std::size_t count = 8; count < std::min(sites.size(), 2 * kSitesInView);
       count += count / 2) {
    front.give_back(std::span(sites).last(count));
    improve(std::span(sites).last(count));
  }
  return sites;
}

std::vector<TreeId> operands_of(const ModeTree& tree, std::span<const TreeId> sites,
                                double most_elements) {
  std::unordered_set<std::uint32_t> met;
  const auto new_elements = [&](TreeId id) {
    double elements = 1;
    for (const Mode mode : tree[id].modes) elements *= met.contains(mode.id) ? 1 : mode.size;
    return elements;
  };
  std::vector<TreeId> operands;
  for (std::vector<TreeId> left(sites.rbegin(), sites.rend()); !left.empty();) {
    const TreeId id = left.back();
    left.pop_back();
    const TreeNode& node = tree[id];
    if (node.is_leaf() || (node.elements <= most_elements && node.peak <= kOperandPeak)) {
      operands.push_back(id);
      for (const Mode mode : node.modes) met.insert(mode.id);
    } else {
      auto [second, first] = children(tree, id);
      if (new_elements(second) < new_elements(first)) std::swap(first, second);
      left.insert(left.end(), {second, first});
    }
  }
  return operands;
}

void narrow_locally(const ModeTree& tree, std::size_t modes, std::span<TreeId> operands) {
  Front front(tree, modes, operands);
  const auto cost_of = [&](std::span<const TreeId> order) {
    const double cost = front.absorb(order);
    front.give_back(order);
    return cost;
  };
  for (; !operands.empty(); operands = operands.subspan(1)) {
    hang_detection::tick();
    const std::span near = operands.first(std::min(operands.size(), kReorderedOperands));
    double least = cost_of(near);
    std::vector order(near.begin(), near.end());
    std::ranges::sort(order);
    do {
      if (const double cost = cost_of(order); cost * kClearlyCheaper < least) {
        least = cost;
        std::ranges::copy(order, near.begin());
      }
    } while (std::ranges::next_permutation(order).found);
    front.absorb(near.first(1));
  }
}

}  // namespace harrow::sectors
