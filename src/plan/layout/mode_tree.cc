#include "plan/layout/mode_tree.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.h"
#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

constexpr std::uint32_t kOnTrunk = UINT32_MAX;  // Or on the last reading, or in no sweep at all.

// On how many tensors a mode is, counting the output as one. Each branch is a network of its own.
class Holders {
 public:
  Holders(const Network& network, const ModeTable& table, std::span<const std::uint32_t> branch_of)
      : on_trunk_(table.size()) {
    for (std::size_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
      const std::uint32_t branch = branch_of[leaf];
      for (Mode mode : table.modes_on(network.inputs[leaf])) {
        std::uint32_t& so_far = on_trunk_[mode.id];
        ++(branch == kOnTrunk ? so_far
                              : on_branch_.try_emplace({branch, mode.id}, so_far).first->second);
      }
    }
    for (Mode mode : table.modes_on(network.output)) ++on_trunk_[mode.id];
  }

  std::uint32_t of(Mode mode, std::uint32_t branch) const {
    return branch == kOnTrunk ? on_trunk_[mode.id] : on_branch_.at({branch, mode.id});
  }

 private:
  std::vector<std::uint32_t> on_trunk_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> on_branch_;
};

template <typename Uses>
Uses merged(const Uses& first, const Uses& second) {
  Uses all(first.size() + second.size());
  std::ranges::merge(first, second, all.begin());
  Uses uses;
  uses.reserve(all.size());
  for (const auto& [mode, count] : all) {
    if (uses.empty() || uses.back().first != mode) uses.emplace_back(mode, 0);
    uses.back().second += count;
  }
  return uses;
}

bool should_absorb(const TreeNode& node, const TreeNode& other) {
  const bool both_tiny = std::max(node.elements, other.elements) <= kTinyElements;
  if (both_tiny && node.leaves != other.leaves) return node.leaves > other.leaves;
  return std::pair(node.elements, node.leaves) >= std::pair(other.elements, other.leaves);
}

}  // namespace

ModeTree::ModeTree(const Network& network, const SsaPath& path, const ModeTable& table,
                   std::span<const Reading> readings)
    : readings_(readings.begin(), readings.end()),
      branches_(std::max<std::size_t>(readings.size(), 1) - 1) {
  HARROW_CHECK(path.size() + 1 == network.inputs.size());
  std::vector<std::uint32_t> branch_of(network.inputs.size(), kOnTrunk);  // By node.
  std::size_t leaves_of_root = network.inputs.size();
  for (std::uint32_t branch = 0; branch < branches_.size(); ++branch) {
    const auto [begin, end, is_quadratic] = readings[branch];
    if (is_quadratic) {
      const Indices& axes = network.inputs[begin];
      const auto middle = axes.begin() + std::ssize(axes) / 2;
      branches_[branch].rows = table.modes_on({axes.begin(), middle});
      branches_[branch].columns = table.modes_on({middle, axes.end()});
    }
    std::fill(branch_of.begin() + begin, branch_of.begin() + end, branch);
    leaves_of_root -= end - begin;
  }
  const Holders holders(network, table, branch_of);
  const auto is_quadratic = [&](std::uint32_t branch) {
    return branch != kOnTrunk && readings[branch].is_quadratic;
  };
  std::vector<Uses> uses;
  nodes_.reserve(2 * path.size() + 1);
  uses.reserve(2 * path.size() + 1);

  for (const Indices& axes : network.inputs) {
    TreeNode leaf{.modes = table.modes_on(axes), .varies = !table.sliced_on(axes).empty()};
    std::erase_if(leaf.modes, [&](Mode mode) { return holders.of(mode, branch_of[size()]) == 1; });
    if (is_quadratic(branch_of[size()])) leaf.modes.clear();
    leaf.nested_peak = leaf.peak = leaf.elements = elements_of(leaf.modes);
    uses.emplace_back();
    for (Mode mode : leaf.modes) uses.back().emplace_back(mode, 1);
    std::ranges::sort(uses.back());
    add(std::move(leaf));
  }

  for (const auto& [first, second] : path) {
    const std::uint32_t branch = std::min(branch_of.at(first), branch_of.at(second));
    branch_of.push_back(branch);
    // A branch comes before the trunk goes on from its cut.
    const auto take = [&](TreeId child) {
      if (branch_of[child] == branch) return std::exchange(uses[child], {});
      branches_[branch].cut = child;
      return uses[child];
    };
    Uses joint = merged(take(first), take(second));
    double work = 1;
    for (const auto& [mode, count] : joint) work *= mode.size;
    if (is_quadratic(branch)) joint.clear();
    std::erase_if(joint,
                  [&](const auto& use) { return use.second == holders.of(use.first, branch); });
    add(join(first, second, joint, work));
    if (branch != kOnTrunk) branches_[branch].root = root();
    uses.push_back(std::move(joint));
  }
  HARROW_CHECK(nodes_.back().leaves == leaves_of_root);
}

double ModeTree::step_multiply_adds(TreeId id) const {
  const TreeNode& node = nodes_[id];
  if (node.is_leaf()) return 0;
  return node.multiply_adds - nodes_[node.main].multiply_adds - nodes_[node.operand].multiply_adds;
}

bool ModeTree::hopeless() const {
  return nodes_[widest_].elements > kMostElements;
}

void ModeTree::add(TreeNode node) {
  nodes_.push_back(std::move(node));
  if (nodes_.back().elements > nodes_[widest_].elements) widest_ = root();
  if (hopeless()) nodes_.back().modes = Modes();
}

TreeNode ModeTree::join(TreeId first, TreeId second, const Uses& uses, double multiply_adds) const {
  if (!should_absorb(nodes_[first], nodes_[second])) std::swap(first, second);
  const TreeNode& main = nodes_[first];
  const TreeNode& operand = nodes_[second];

  TreeNode node{.multiply_adds = main.multiply_adds + operand.multiply_adds + multiply_adds,
                .main = first,
                .operand = second,
                .leaves = main.leaves + operand.leaves,
                .varies = main.varies || operand.varies};
  node.modes.reserve(uses.size());
  for (const auto& [mode, count] : uses) node.modes.push_back(mode);
  node.elements = elements_of(node.modes);
  set_peaks(node);
  return node;
}

void ModeTree::set_peaks(TreeNode& node, double waiting) const {
  const TreeNode& main = nodes_[node.main];
  const TreeNode& operand = nodes_[node.operand];
  const double children = std::min(std::max(main.peak, main.elements + operand.peak),
                                   std::max(operand.peak, operand.elements + main.peak));
  node.peak = std::max(children, node.elements + operand.elements + waiting);
  node.nested_peak = std::max({node.peak, main.nested_peak, main.elements + operand.nested_peak});
}

void ModeTree::run_in_parts(std::span<const Stretch> stretches) {
  if (stretches.empty()) return;
  std::vector<double> work(size()), waiting(size());
  for (TreeId id = 0; id < size(); ++id) work[id] = step_multiply_adds(id);
  for (const Stretch& stretch : stretches) {
    stretches_[stretch.top] = stretch;
    const Modes fixed = stretch.fixed();
    for (TreeId id = stretch.top; id != stretch.bottom; id = nodes_[id].main) {
      TreeNode& node = nodes_[id];
      work[id] *=
          elements_of(without(without(fixed, nodes_[node.main].modes), nodes_[node.operand].modes));
      if (id == stretch.top) continue;
      node.elements = elements_of(without(node.modes, fixed));
      waiting[id] = stretch.waiting;
    }
  }
  room_ = std::ranges::max(stretches, {}, &Stretch::room).room;
  widest_ = 0;
  for (TreeId id = 0; id < size(); ++id) {
    TreeNode& node = nodes_[id];
    if (node.elements > nodes_[widest_].elements && node.elements + waiting[id] <= room_)
      widest_ = id;
    if (node.is_leaf()) continue;
    node.multiply_adds =
        nodes_[node.main].multiply_adds + nodes_[node.operand].multiply_adds + work[id];
    set_peaks(node, waiting[id]);
    node.peak = std::min(node.peak, room_);
  }
}

const Stretch* ModeTree::stretch_to(TreeId top) const {
  const auto found = stretches_.find(top);
  return found == stretches_.end() ? nullptr : &found->second;
}

double multiply_adds(const ModeTree& tree, double slices) {
  double total = 0;
  for (TreeId id = 0; id < tree.size(); ++id) {
    total += tree.step_multiply_adds(id) * (tree[id].varies ? slices : 1);
  }
  return total;
}

}  // namespace harrow::layout
