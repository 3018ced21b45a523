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

}  // namespace harrow::order
