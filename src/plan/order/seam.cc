#include "plan/order/seam.h"

#include <algorithm>
#include <set>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

const Tree::Node& narrow_tensor_after(const Tree& tree, double work) {
  const std::vector<Tree::Node>& nodes = tree.nodes();
  TensorId step = tree.graph().size();
  for (double done = 0; step + 1 < nodes.size() && done < work; ++step) {
    done += nodes[step].figures.work;
  }
  const auto width = [&](TensorId node) { return nodes[node].figures.width; };
  TensorId narrowest = --step;
  for (std::size_t back = 0; back < kRowSteps && !tree.is_leaf(step); ++back) {
    narrowest = std::ranges::min({narrowest, step}, {}, width);
    step = std::ranges::max(nodes[step].children, {}, width);
  }
  return nodes[narrowest];
}

// The tensors nearest to the cut. They form one component around each of its fronts.
Graph band_around(const Graph& graph, const Legs& cut) {
  std::set<TensorId> holders;
  for (Leg leg : cut) holders.insert(graph.holders(leg.index).front());
  Tensors band = breadth_first(graph, {holders.begin(), holders.end()},
                               std::vector<bool>(graph.indices().pins.size()));
  band.resize(std::min(band.size(), kBandTensorsPerLeg * cut.size()));
  std::vector<Legs> tensors;
  for (TensorId tensor : band) tensors.push_back(graph.legs(tensor));
  return Graph(graph.indices(), std::move(tensors));
}

Indices seam_of(const Tree& tree, Legs cut) {
  std::erase_if(cut, [&](Leg leg) { return tree.graph().pins_outside(leg.index) > 0; });

  const Graph band = band_around(tree.graph(), cut);
  Indices seam;
  double least_width = INFINITY;
  for (const Tensors& front : components(band)) {
    Indices others;
    double width = 0;
    for (Leg leg : cut) {
      if (std::ranges::count(front, band.holders(leg.index).front()) > 0) continue;
      others.push_back(leg.index);
      width += band.indices().widths[leg.index];
    }
    if (width < least_width) std::tie(seam, least_width) = std::pair(others, width);
  }
  return seam;
}

}  // namespace

Indices find_seam(const Tree& tree) {
  if (tree.graph().size() < 2) return {};
  const double work = tree.totals().work;
  // The fronts are close together where a sweep begins, which may be anywhere in the tree's work.
  for (double share : {0.5, 0.25, 0.75}) {
    Indices seam = seam_of(tree, narrow_tensor_after(tree, share * work).legs);
    if (!seam.empty()) return seam;
  }
  return {};
}

}  // namespace harrow::order
