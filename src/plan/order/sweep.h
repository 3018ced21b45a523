// Sweeps, found from the graph alone: trees in which one large tensor absorbs small ones, with a
// branch for each side arm, and which meet at the open indices.
//
// 1. Kets are merged with their bras, and the tensors are listed breadth first from a far end.
//    That has the right direction, but a slanting front.
// 2. The list is improved from a narrow cut near its middle (arranger.h), and made into a tree.
// 3. The dearest steps of that tree are repaired, one after another (repair.h).
//
// Nothing here knows of holes, necks or junctions. Each shows as a dear step, and is repaired as
// one.
#pragma once

#include <optional>

#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/scoring.h"
#include "plan/order/shortcuts.h"
#include "plan/order/simplify.h"

namespace harrow::order {

class Sweep {
 public:
  // Stages 1 and 2. Tensors that would not fit the cluster are avoided even at the cost of work.
  // `scoring`, `random` and `effort` must outlive the sweep.
  Sweep(const Graph& graph, const Scoring& scoring, Random& random, Effort& effort);

  // Stage 3, until repairs fail. `scale` is 1 at first, and widens the beams and adds attempts.
  void improve(std::size_t scale);

  SsaPath path() const { return merged_.expand(path_); }

  // The same with kets and bras apart, if it has any.
  std::optional<SsaPath> parted_path() const;

  // The same with its first and last rows in a cheaper order, if one is found. That is often two
  // narrow halves and a matrix product, which may need more nodes, so both paths are candidates.
  std::optional<SsaPath> path_with_cheaper_ends();

 private:
  SsaPath first_path();
  bool can_be_repaired() const;

  const Simplified merged_;
  const Graph& graph_;  // Its core.
  const Scoring& scoring_;
  const Shortcuts shortcuts_;
  Random& random_;
  Effort& effort_;
  SsaPath path_;
};

}  // namespace harrow::order
