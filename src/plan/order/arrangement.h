// A sweep as a linear arrangement: a list of tensors, and the contraction tree that it stands for.
//
// Tensors are taken in the list's order. Each is joined with the partial results that it shares an
// index with, and partial results that share none are kept apart. So a strip listed row by row has
// one running tensor, and a side arm that is listed from its tip is a branch of its own.
//
// The output is a tensor of the list too, with the open indices for its legs. That closes the
// network, so that a list costs the same backwards as forwards. The tree is then rooted at the
// output. For example, [a, b, c, OUTPUT, d, e] is ((a, b), c) joined with (e, d): two sweeps that
// come from both ends and meet at the open indices.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "plan/order/graph.h"
#include "plan/order/tunables.h"

namespace harrow::order {

// `graph`, and then one more tensor that has the missing pins of its open indices.
Graph with_output(const Graph& graph);

// The memory that a sweep should fit, in log2 of elements.
//
// A step with a large operand holds its three tensors whole. One with a small operand works in
// place, inside a phase, and the tensor is whole only between phases, where it may be far narrower.
struct Room {
  double width = 0;
  double transient = 0;  // Bits by which it is taken to be narrower there.

  // Roughly, what the step holds at once.
  double held_by(const StepWidths& step) const {
    const auto [operand, running] = std::minmax(step.left, step.right);
    const double heaviness = (operand - kLightOperand) / (kHeavyOperand - kLightOperand);
    return std::max(running, step.result) - transient +
           (1 + transient) * std::clamp(heaviness, 0.0, 1.0);
  }

  Room narrowed_to(double most) const { return {std::min(width, most), transient}; }
};

// What a step counts for: its multiply-adds, and far more if it does not fit.
inline double step_cost(const StepWidths& step, const Room& room) {
  constexpr double kMostCounted = 1000;  // Sums of such costs must stay finite.
  const double excess = std::max(0.0, room.held_by(step) - room.width);
  return elements_of_width(std::min(step.work + kSweepExcessPenalty * excess, kMostCounted));
}

// By place in `order`: the cost of taking in its tensor. `closed` is from with_output().
std::vector<double> step_costs(const Graph& closed, const Tensors& order, const Room& room);

// By place: the width of the cut after it.
std::vector<double> cut_widths(const Graph& closed, const Tensors& order);

// `start`, and then the other tensors of `order`, as they come there.
Tensors completed(Tensors start, const Tensors& order);

// Where a step cuts the rest of the list in two, as at a junction, the part that does not hold the
// list's end is turned round and put next. It is then swept from its tip, on its own.
Tensors arms_from_their_tips(const Graph& closed, const Tensors& order);

// The tree of an order of with_output(graph), over the tensors of `graph`.
SsaPath arranged_path(const Graph& graph, const Graph& closed, const Tensors& order);

}  // namespace harrow::order
