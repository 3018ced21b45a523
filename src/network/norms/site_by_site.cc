#include "network/norms/site_by_site.h"

#include <algorithm>
#include <optional>
#include <set>

#include "network/norms/mirror.h"
#include "network/tunables.h"

namespace harrow::norms {
namespace {

class Rewriter {
 public:
  explicit Rewriter(const Network& network) : network_(network) {
    for (TensorId leaf = 0; leaf < network.inputs.size(); ++leaf) subtrees_.push_back({{leaf}});
  }

  SsaPath rewrite(const SsaPath& path) {
    for (const auto& [left, right] : path) {
      Subtree first = std::move(subtrees_[left]), second = std::move(subtrees_[right]);
      if (first.size() < second.size()) std::swap(first, second);
      if (first.size() + second.size() <= kLargestDissolvedSubtree) {
        first.waiting.insert(first.waiting.end(), second.waiting.begin(), second.waiting.end());
      } else {
        absorb(first, std::exchange(first.waiting, {}));
        absorb(first, second.waiting);
        if (second.product) join(first, *second.product, second.indices);
      }
      subtrees_.push_back(std::move(first));
    }
    absorb(subtrees_.back(), subtrees_.back().waiting);
    return std::move(path_);
  }

 private:
  // Either a few leaves that wait to be absorbed, or a product.
  struct Subtree {
    std::vector<TensorId> waiting;
    std::optional<TensorId> product;
    std::set<IndexId> indices;  // Those that an odd number of its leaves have.

    std::size_t size() const { return product ? kLargestDissolvedSubtree + 1 : waiting.size(); }
  };

  // Each time the one that leaves the running tensor smallest.
  void absorb(Subtree& running, std::vector<TensorId> leaves) {
    const auto growth = [&](TensorId leaf) {
      double factor = 1;
      for (const IndexId index : network_.inputs[leaf]) {
        const double size = network_.sizes[index];
        factor *= running.indices.contains(index) ? 1 / size : size;
      }
      return factor;
    };
    while (!leaves.empty()) {
      const auto next = std::ranges::min_element(leaves, {}, growth);
      join(running, *next, network_.inputs[*next]);
      leaves.erase(next);
    }
  }

  void join(Subtree& running, TensorId tensor, const auto& indices) {
    for (const IndexId index : indices) {
      if (running.indices.erase(index) == 0) running.indices.insert(index);
    }
    // Of two leaves, the second is taken to be the running tensor.
    if (running.product) path_.emplace_back(tensor, *running.product);
    running.product = running.product ? network_.inputs.size() + path_.size() - 1 : tensor;
  }

  const Network& network_;
  std::vector<Subtree> subtrees_;
  SsaPath path_;
};

}  // namespace

SsaPath site_by_site(const Network& network, const SsaPath& path) {
  return Rewriter(network).rewrite(path);
}

}  // namespace harrow::norms
