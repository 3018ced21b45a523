// Greedy orders: always take the step between neighbours that looks best now.
#pragma once

#include <functional>
#include <optional>

#include "plan/order/path.h"
#include "plan/order/random.h"

namespace harrow::order {

// Lower goes first. None rules the step out.
using StepRank = std::function<std::optional<double>(const StepWidths&)>;

// Takes steps until none is left that `rank` allows.
PathBuilder join_greedily(const Graph& graph, const StepRank& rank);

// Prefers the steps that free the most memory; each call weighs that a little differently.
SsaPath greedy_path(const Graph& graph, Random& random);

}  // namespace harrow::order
