#include "plan/order/ends.h"

#include <algorithm>
#include <cmath>

#include "plan/order/anneal.h"
#include "plan/order/bisect.h"
#include "plan/order/path.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// All that lies on one side of a tensor of the stem.
struct End {
  TensorId boundary = 0;
  Tensors leaves;
  Tensors steps;  // The topmost first.
  double cost = 0;
};

struct Patch {
  End end;
  SsaPath path;  // Over the end's leaves.
  double saving = 0;
};

double cost_of(const Tree& tree) {
  double cost = 0;
  for (const Tree::Node& node : tree.nodes()) cost += node.figures.cost;
  return cost;
}

// From the root down, always to the child with more leaves. Children must precede their parents.
Tensors find_stem(const Tree& tree) {
  std::vector<std::uint32_t> leaves(tree.nodes().size(), 1);
  for (TensorId step = tree.graph().size(); step < leaves.size(); ++step) {
    const auto [left, right] = tree.nodes()[step].children;
    leaves[step] = leaves[left] + leaves[right];
  }
  Tensors stem{static_cast<TensorId>(leaves.size() - 1)};
  while (!tree.is_leaf(stem.back())) {
    const auto [left, right] = tree.nodes()[stem.back()].children;
    stem.push_back(leaves[left] >= leaves[right] ? left : right);
  }
  return stem;
}

// Of the half of `stem` that comes first, the tensors that no later one is narrower than.
Tensors find_valleys(const Tree& tree, const Tensors& stem) {
  Tensors valleys;
  double narrowest = INFINITY;
  for (std::size_t place = stem.size() / 2; place-- > 1;) {
    const double width = tree.nodes()[stem[place]].figures.width;
    if (width < narrowest + kWidthTolerance) valleys.push_back(stem[place]);
    narrowest = std::min(narrowest, width);
  }
  std::ranges::reverse(valleys);
  return valleys;
}

// What is under `top`, but for `boundary` and what is under that, if it is another node.
End collect(const Tree& tree, TensorId top, TensorId boundary) {
  End end{.boundary = boundary, .steps = {top}};
  for (std::size_t next = 0; next < end.steps.size(); ++next) {
    const Tree::Node& step = tree.nodes()[end.steps[next]];
    end.cost += step.figures.cost;
    for (TensorId child : step.children) {
      if (child != boundary) (tree.is_leaf(child) ? end.leaves : end.steps).push_back(child);
    }
  }
  return end;
}

class EndSearch {
 public:
  EndSearch(const Tree& tree, Random& random, Effort& effort)
      : tree_(tree),
        random_(random),
        effort_(effort),
        width_(tree.totals().width),
        least_saving_(kLeastEndSaving * cost_of(tree)) {}

  // Tries ever larger ends, from `stem`'s first node on, until bisecting them clearly loses.
  std::optional<Patch> best_patch(const Tensors& stem) {
    const TensorId root = tree_.nodes().size() - 1;
    std::optional<Patch> best;
    double least_cost = least_saving_;
    for (TensorId valley : find_valleys(tree_, stem)) {
      const End end = collect(tree_, stem.front() == root ? root : valley, valley);
      if (end.leaves.size() > kMostEndTensors || effort_.exhausted()) break;
      if (end.cost < least_cost) continue;
      least_cost = kEndGrowth * end.cost;
      Patch patch = bisect(end);
      if (patch.saving < -end.cost) break;
      if (patch.saving > (best ? best->saving : least_saving_)) best = std::move(patch);
    }
    return best;
  }

 private:
  Patch bisect(const End& end) {
    std::vector<Legs> tensors;
    for (TensorId leaf : end.leaves) tensors.push_back(tree_.graph().legs(leaf));
    const Graph graph(tree_.graph().indices(), std::move(tensors));
    Patch best{.end = end, .saving = -INFINITY};
    for (std::size_t attempt = 0; attempt < kEndAttempts; ++attempt) {
      const SsaPath path = bisection_path(graph, kLeastHalfShare, random_, effort_);
      if (widest_step(graph, path).width > kHopelessWidth) continue;
      Tree halves(graph, tree_.scoring(), path, {});
      anneal(halves, {kWarm, kEndPasses, width_}, random_, effort_);
      const double saving = end.cost - cost_of(halves);
      if (saving <= best.saving || halves.totals().width > width_ + kWidthTolerance) continue;
      best.path = halves.path();
      best.saving = saving;
    }
    return best;
  }

  const Tree& tree_;
  Random& random_;
  Effort& effort_;
  const double width_;
  const double least_saving_;
};

// The patch's steps take the numbers of the end's. Above the boundary that leaves the root over,
// to join the two.
void graft(const Patch& patch, SsaPath& steps) {
  const End& end = patch.end;
  const std::size_t leaves = steps.size() + 1;
  Tensors numbers = end.leaves;
  numbers.insert(numbers.end(), end.steps.rbegin(), end.steps.rend());
  std::size_t next = end.leaves.size();
  for (auto [left, right] : patch.path) {
    steps[numbers[next++] - leaves] = {numbers[left], numbers[right]};
  }
  if (next < numbers.size()) steps.back() = {end.boundary, numbers[next - 1]};
}

}  // namespace

std::optional<SsaPath> with_better_ends(const Tree& tree, Random& random, Effort& effort) {
  EndSearch search(tree, random, effort);
  Tensors stem = find_stem(tree);
  const std::optional<Patch> last = search.best_patch(stem);
  std::ranges::reverse(stem);
  const std::optional<Patch> first = search.best_patch(stem);
  if (!first && !last) return std::nullopt;

  SsaPath steps;
  for (const Tree::Node& step : std::span(tree.nodes()).subspan(tree.graph().size())) {
    steps.emplace_back(step.children[0], step.children[1]);
  }
  if (first) graft(*first, steps);
  if (last) graft(*last, steps);
  return linearize(steps);
}

}  // namespace harrow::order
