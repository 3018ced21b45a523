// The search for an order and a slicing together.
//
// It goes in rounds of growing effort. In each, every method makes a tree, which is annealed and
// then sliced one index at a time for as long as that could pay; then a leading candidate is
// annealed again with its slicing. With one thread and the default budget, the seed decides the
// result. make_plan() searches again if nothing that it returns turns out to fit.
#pragma once

#include <vector>

#include "plan/order/contest.h"

namespace harrow::order {

struct Problem {
  const Graph& graph;
  const Scoring& scoring;
  const Slicing& required;  // Every candidate's slicing begins with these indices.
  const PlanOptions& options;
};

// `attempt` counts the searches before this one. Each has other seeds, and twice the effort.
Findings search_orders(const Problem& problem, const Deadline& deadline, std::size_t attempt = 0);

// The same for a path that must stay as it is.
Findings search_slicings(const Problem& problem, const SsaPath& path, const Deadline& deadline);

}  // namespace harrow::order
