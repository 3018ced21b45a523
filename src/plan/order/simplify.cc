#include "plan/order/simplify.h"

#include <algorithm>

#include "plan/order/greedy.h"
#include "plan/order/tunables.h"

namespace harrow::order {

SsaPath Simplified::expand(const SsaPath& core_path) const {
  const std::size_t first_result = origins.size() + 2 * steps.size();
  const auto renumber = [&](TensorId tensor) -> TensorId {
    return tensor < origins.size() ? origins[tensor] : tensor - origins.size() + first_result;
  };
  SsaPath path = steps;
  for (auto [left, right] : core_path) path.emplace_back(renumber(left), renumber(right));
  return path;
}

Simplified simplify(const Graph& graph) {
  const auto rank = [](const StepWidths& step) -> std::optional<double> {
    const bool grows = step.result > std::max(step.left, step.right) + kWidthTolerance;
    if (grows || step.work > kNegligibleStep) return std::nullopt;
    return step.work;
  };
  const PathBuilder builder = join_greedily(graph, rank);
  Tensors origins = builder.unused();
  std::vector<Legs> tensors;
  for (TensorId origin : origins) tensors.push_back(builder.legs(origin));
  return {Graph(graph.indices(), std::move(tensors)), builder.path(), std::move(origins)};
}

}  // namespace harrow::order
