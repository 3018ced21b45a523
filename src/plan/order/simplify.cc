#include "plan/order/simplify.h"

#include <algorithm>

#include "plan/order/greedy.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

std::vector<Legs> unused_legs(const PathBuilder& steps) {
  std::vector<Legs> tensors;
  for (TensorId tensor : steps.unused()) tensors.push_back(steps.legs(tensor));
  return tensors;
}

// The hub's neighbours, each of which touches an earlier one. None if they cannot be joined.
Tensors spokes_of(const Graph& graph, TensorId hub) {
  if (graph.legs(hub).size() < 3) return {};  // The search does better with pairs left to it.
  Tensors spokes;
  for (const Leg& leg : graph.legs(hub)) {
    const auto holders = graph.holders(leg.index);
    if (holders.size() != 2) return {};
    const TensorId spoke = holders[holders[0] == hub ? 1 : 0];
    if (std::ranges::count(spokes, spoke) > 0) return {};
    spokes.push_back(spoke);
  }
  Joiner joiner(graph.indices());
  const Widths& widths = graph.indices().widths;
  Legs all;
  for (auto next = spokes.begin(); next != spokes.end(); ++next) {
    const auto touching = std::find_if(next, spokes.end(), [&](TensorId spoke) {
      return next == spokes.begin() || joiner.overlap(all, graph.legs(spoke), widths).shared > 0;
    });
    if (touching == spokes.end()) return {};
    std::iter_swap(next, touching);
    joiner.join(Legs(all), graph.legs(*next), all);
  }
  const double width = width_of(all, widths) - width_of(graph.legs(hub), widths);
  return width <= kWidestJoinedGroup + kWidthTolerance ? spokes : Tensors{};
}

}  // namespace

Simplified::Simplified(const Graph& graph, const PathBuilder& steps)
    : steps_(steps.path()), origins_(steps.unused()), core_(graph.indices(), unused_legs(steps)) {}

SsaPath Simplified::expand(const SsaPath& core_path) const {
  const std::size_t first_result = origins_.size() + 2 * steps_.size();
  const auto renumber = [&](TensorId tensor) -> TensorId {
    return tensor < origins_.size() ? origins_[tensor] : tensor - origins_.size() + first_result;
  };
  SsaPath path = steps_;
  for (auto [left, right] : core_path) path.emplace_back(renumber(left), renumber(right));
  return path;
}

Simplified simplify(const Graph& graph) {
  const auto rank = [](const StepWidths& step) -> std::optional<double> {
    const bool grows = step.result > std::max(step.left, step.right) + kWidthTolerance;
    if (grows || step.work > kNegligibleStep) return std::nullopt;
    return step.work;
  };
  return Simplified(graph, join_greedily(graph, rank));
}

Simplified join_around(const Graph& graph, const Tensors& hubs) {
  PathBuilder steps(graph);
  for (TensorId joined : hubs) {
    const Tensors spokes = spokes_of(graph, joined);
    const auto is_used = [&](TensorId tensor) { return steps.used(tensor); };
    if (is_used(joined) || std::ranges::any_of(spokes, is_used)) continue;
    for (const TensorId spoke : spokes) joined = steps.join(spoke, joined);
  }
  return Simplified(graph, steps);
}

}  // namespace harrow::order
