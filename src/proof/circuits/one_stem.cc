#include "proof/circuits/one_stem.h"

#include <algorithm>

#include "base/confinement.h"

namespace harrow::proof {
namespace {

class Tree {
 public:
  using Node = std::uint32_t;  // As in an SsaPath.

  explicit Tree(const SsaPath& path)
      : path_(path), leaves_(path.size() + 1), parents_(2 * leaves_ - 1), sizes_(leaves_, 1) {
    for (const auto& [first, second] : path) {
      parents_[first] = parents_[second] = sizes_.size();
      sizes_.push_back(sizes_[first] + sizes_[second]);
    }
  }

  Node root() const { return sizes_.size() - 1; }
  bool is_leaf(Node node) const { return node < leaves_; }
  std::uint32_t size(Node node) const { return sizes_[node]; }

  // The one with more leaves comes first.
  std::pair<Node, Node> children(Node node) const {
    const auto [first, second] = path_[node - leaves_];
    return sizes_[first] >= sizes_[second] ? std::pair(first, second) : std::pair(second, first);
  }

  Node first_leaf(Node node) const {
    while (!is_leaf(node)) node = children(node).first;
    return node;
  }

  // The steps between the leaf and the root are turned round, and all others stay as they are.
  SsaPath ending_at(Node leaf) const {
    std::vector<Node> branches{leaf};
    std::vector<bool> is_turned(sizes_.size());
    for (Node node = leaf; node != root(); node = parents_[node]) {
      const auto [first, second] = children(parents_[node]);
      branches.push_back(first == node ? second : first);
      is_turned[parents_[node]] = true;
    }
    SsaPath path;
    std::vector<Node> names(sizes_.size());
    for (Node node = 0; node < names.size(); ++node) {
      heed_confinement();
      names[node] = is_leaf(node) ? node : leaves_ + path.size();
      if (is_leaf(node) || is_turned[node]) continue;
      path.emplace_back(names[children(node).first], names[children(node).second]);
    }
    Node running = names[branches.back()];
    for (std::size_t i = branches.size() - 1; i-- > 0; running = leaves_ + path.size() - 1)
      path.emplace_back(running, names[branches[i]]);
    return path;
  }

 private:
  const SsaPath& path_;
  const Node leaves_;
  std::vector<Node> parents_;
  std::vector<std::uint32_t> sizes_;  // In leaves.
};

}  // namespace

std::vector<SsaPath> paths_with_one_stem(const Plan& plan) {
  const Tree tree(plan.path);
  std::optional<Tree::Node> half;
  for (Tree::Node node = tree.root(); !tree.is_leaf(node); node = tree.children(node).first) {
    const Tree::Node branch = tree.children(node).second;
    if (!tree.is_leaf(branch) && (!half || tree.size(branch) > tree.size(*half))) half = branch;
  }
  if (!half) return {};
  return {tree.ending_at(tree.first_leaf(*half)), tree.ending_at(tree.first_leaf(tree.root()))};
}

}  // namespace harrow::proof
