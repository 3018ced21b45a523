// The search for an order and a slicing together.
//
// It goes in rounds of growing effort. In each, a sweep (sweep.h), recursive bisection (bisect.h)
// and a greedy order (greedy.h) each make a tree. That is annealed, and then sliced one index at a
// time for as long as slicing could pay. Every stage is a candidate, so the same loop decides
// between slicing a job and distributing it. The round ends by annealing a leading candidate again.
//
// Candidates are ranked by an estimate (scoring.h). make_plan() lays out the best few, and searches
// again if none of them fits. With one thread and the default budget, the seed decides the result.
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

// `attempt` counts the searches before this one. Each has other seeds and twice the effort, and
// its sweeps make another guess at how much of a tensor is held between phases.
Findings search_orders(const Problem& problem, const Deadline& deadline, std::size_t attempt = 0);

// The same for a path that must stay as it is.
Findings search_slicings(const Problem& problem, const SsaPath& path, const Deadline& deadline);

}  // namespace harrow::order
