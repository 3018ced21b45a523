// Finds a sweep from the graph alone: a contraction tree in which one large tensor absorbs small
// ones in turn, as a boundary moves along a lattice. The indices of the large tensor are the bonds
// that cross the *front* between what is absorbed and what is not, and each further bond multiplies
// the work. So the task is to keep the front short all the way, with no coordinates to go by.
//
// Here are two orders for the start of a strip that is four sites wide. After 10 steps the first
// has a front of 7 bonds, and the second never has more than 5.
//
//      breadth first:   1  3  6 10 14 ...      straightened:   1  8  9 16 17 ...
//                       2  5  9 13 17                          2  7 10 15 18
//                       4  8 12 16 20                          3  6 11 14 19
//                       7 11 15 19 23                          4  5 12 13 20
//
// 1. Kets are merged with their bras (twins.h), and the tensors are listed breadth first from a far
//    end. That has the right direction, but its front is diagonal.
// 2. A minimum cut near the middle of the list is a straight front. Beam searches carry it to both
//    ends (arranger.h), and the list becomes a tree (arrangement.h). That tree has a branch for
//    each side arm, and comes from both ends to meet at any open indices.
// 3. Behind a hole or a neck a beam spreads as an arc, whose steps are then the dearest of the
//    tree. The steps around the dearest are ordered anew, again and again (repair.h).
// 4. The first and last rows are tried in other orders (ends.h).
//
// Nothing here knows of holes, necks or junctions. Each shows as a dear step, and is repaired as
// one. search.h then anneals the tree, which parts kets from bras again where that pays.
#pragma once

#include <optional>

#include "plan/order/arrangement.h"
#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/scoring.h"
#include "plan/order/shortcuts.h"
#include "plan/order/simplify.h"

namespace harrow::order {

class Sweep {
 public:
  // Stages 1 and 2. Tensors that would not fit the room are avoided even at the cost of work.
  // `scoring`, `random` and `effort` must outlive the sweep.
  Sweep(const Graph& graph, const Scoring& scoring, Room room, Random& random, Effort& effort);

  // Stage 3, until repairs fail. `scale` is 1 at first, and widens the beams and adds attempts.
  void improve(std::size_t scale);

  // Whether the last repairs found nothing to mend, as in a regular lattice.
  bool is_settled() const { return settled_; }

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
  const Room room_;
  const Shortcuts shortcuts_;
  Random& random_;
  Effort& effort_;
  SsaPath path_;
  bool settled_ = false;
};

}  // namespace harrow::order
