#include "plan/order/hill.h"

#include <algorithm>
#include <array>
#include <limits>
#include <ranges>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

constexpr TensorId kAboveRoot = std::numeric_limits<TensorId>::max();

// A tensor of the tree, as the way from one step to the next or to a leaf.
struct Edge {
  TensorId from = 0;
  TensorId to = 0;
};

class HillBuilder {
 public:
  HillBuilder(const Tree& tree, std::size_t look_ahead)
      : tree_(tree), look_ahead_(look_ahead), parents_(tree.nodes().size(), kAboveRoot) {
    for (TensorId step = tree.graph().size(); step < parents_.size(); ++step) {
      for (TensorId child : tree.nodes()[step].children) parents_[child] = step;
    }
  }

  Hill build(TensorId summit) {
    hill_.steps = {summit};
    const auto [widest, second, third] = edges_of(summit);
    gather(widest, 0);
    gather(third, 1);
    hill_.summit = hill_.order.size();
    gather(second, 0);
    std::reverse(hill_.order.begin() + hill_.summit, hill_.order.end());
    std::ranges::replace(hill_.order, kAboveRoot, hill_.operands.size());
    std::swap(*std::ranges::find(hill_.steps, top_), hill_.steps.back());
    return std::move(hill_);
  }

  std::array<TensorId, 2> shoulders() const {
    const auto work = [&](TensorId step) { return tree_.nodes()[step].figures.work; };
    const auto steps = std::views::iota(TensorId(tree_.graph().size()), TensorId(parents_.size()));
    const TensorId dearest = std::ranges::max(steps, {}, work);
    const double least = kShoulderShare * tree_.totals().typical_step();
    std::array<TensorId, 2> found{dearest, dearest};
    for (unsigned end : {0, 1}) {
      for (Edge edge = edges_of(dearest)[end]; is_step(edge.to); edge = ways_on(edge)[0]) {
        if (work(edge.to) >= least) found[end] = edge.to;
      }
    }
    return found;
  }

 private:
  bool leads_up(Edge edge) const { return edge.to == parents_[edge.from]; }
  bool is_step(TensorId node) const { return node != kAboveRoot && !tree_.is_leaf(node); }
  double width(Edge edge) const {
    return tree_.nodes()[leads_up(edge) ? edge.from : edge.to].figures.width;
  }

  // Those that lead to steps come first, and then the widest.
  std::array<Edge, 3> edges_of(TensorId step) const {
    const auto [left, right] = tree_.nodes()[step].children;
    std::array<Edge, 3> edges{{{step, left}, {step, right}, {step, parents_[step]}}};
    std::ranges::sort(edges, std::greater(), [&](Edge edge) {
      return std::tuple(is_step(edge.to), width(edge), edge.to);
    });
    return edges;
  }

  // The two ways on from the step that `edge` leads to: the main one, and the side.
  std::array<Edge, 2> ways_on(Edge edge) const {
    std::array<Edge, 3> edges = edges_of(edge.to);
    std::ranges::remove(edges, edge.from, &Edge::to);
    return {edges[0], edges[1]};
  }

  std::vector<Edge> path_to_valley(Edge start) const {
    std::vector<Edge> path = {start};
    std::size_t valley = 0;
    while (is_step(path.back().to) && path.size() <= valley + look_ahead_) {
      path.push_back(ways_on(path.back())[0]);
      const bool narrower = width(path.back()) < width(path[valley]) - kWidthTolerance;
      if (narrower || 2 * valley < look_ahead_ || !is_step(path.back().to)) {
        valley = path.size() - 1;
      }
    }
    path.resize(valley + 1);
    return path;
  }

  // Adds what lies beyond `start` to the hill, the farthest first. Branches of branches of branches
  // stay whole.
  void gather(Edge start, int depth) {
    const std::vector<Edge> path = depth < 3 ? path_to_valley(start) : std::vector{start};
    if (leads_up(path.back())) {
      top_ = path.back().from;
      hill_.order.push_back(kAboveRoot);
    } else {
      hill_.order.push_back(hill_.operands.size());
      hill_.operands.push_back(path.back().to);
    }
    for (std::size_t place = path.size() - 1; place-- > 0;) {
      hill_.steps.push_back(path[place].to);
      gather(ways_on(path[place])[1], depth + 1);
    }
  }

  const Tree& tree_;
  const std::size_t look_ahead_;
  Tensors parents_;  // By node.
  TensorId top_ = 0;
  Hill hill_;
};

}  // namespace

Hill hill_around(const Tree& tree, TensorId step, std::size_t look_ahead) {
  return HillBuilder(tree, look_ahead).build(step);
}

Graph network_of(const Tree& tree, const Hill& hill) {
  std::vector<Legs> operands;
  for (TensorId operand : hill.operands) operands.push_back(tree.nodes()[operand].legs);
  return Graph(tree.graph().indices(), std::move(operands));
}

std::array<TensorId, 2> shoulders(const Tree& tree) {
  return HillBuilder(tree, 0).shoulders();
}

}  // namespace harrow::order
