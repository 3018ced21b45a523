// Sweeps, found from the graph alone: trees in which one large tensor absorbs small ones, with a
// branch for each side arm, and which meet at the open indices.
//
// 1. Kets are merged with their bras, and the tensors are listed breadth first from a far end.
//    That has the right direction, but a slanting front.
// 2. The list is improved from a narrow cut near its middle (arranger.h), and made into a tree.
// 3. The dearest step is repaired, again and again. The hill around it (hill.h) is improved as a
//    list of its own, and takes the place of the old steps if it is cheaper.
//
// Nothing here knows of holes, necks or junctions. Each shows as a dear step, and is repaired as one.
#pragma once

#include <optional>

#include "plan/order/arranger.h"
#include "plan/order/hill.h"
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

 private:
  SsaPath first_path();
  // Returns by how much the tree's cost fell.
  double repair(Tree& tree, const Hill& hill, std::size_t states);
  double cost_of(const Tree& tree, TensorId step) const;

  const Simplified merged_;
  const Graph& graph_;  // Its core.
  const Scoring& scoring_;
  const Shortcuts shortcuts_;
  Random& random_;
  Effort& effort_;
  SsaPath path_;
};

}  // namespace harrow::order
