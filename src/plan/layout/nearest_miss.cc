#include "plan/layout/nearest_miss.h"

#include <algorithm>
#include <cmath>

#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"

namespace harrow::layout {

NearestMiss::NearestMiss(const Problem& problem) : problem_(problem) {
  const std::size_t leaves = problem.network.inputs.size();
  shortfall_ = {.step = std::max<std::size_t>(problem.tree.widest(), leaves) - leaves,
                .tensor_bytes = problem.widest * size_of(problem.network.element),
                .node_bytes = INFINITY,
                .allowance = allowance(problem.profile).value_or(0)};
}

bool NearestMiss::note(const Program& program) {
  const double node_bytes = bound_memory(program, problem_.most_nodes).total();
  const bool is_leanest = node_bytes < shortfall_.node_bytes;
  if (is_leanest) shortfall_.node_bytes = node_bytes;
  if (problem_.tree.has_stretches()) return is_leanest;  // More nodes would get other stretches.
  const std::optional<Rank> nodes = fewest_nodes(program, problem_.profile, kMostNodes);
  const Distance distance{nodes.value_or(kMostNodes), bound_memory(program, kMostNodes).total()};
  if (nearest_ && *nearest_ <= distance) return false;
  nearest_ = distance;
  shortfall_.nodes = nodes;
  return true;
}

Shortfall NearestMiss::hopeless() const {
  Shortfall shortfall = shortfall_;
  shortfall.node_bytes = shortfall.tensor_bytes / problem_.most_nodes;
  return shortfall;
}

}  // namespace harrow::layout
