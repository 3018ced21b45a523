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

#include <vector>

#include "plan/order/graph.h"

namespace harrow::order {

// `graph`, followed by one output tensor for each of its components that has open indices.
Graph with_outputs(const Graph& graph);

// By place in `order`: the multiply-adds of taking in its tensor. `closed` is from with_outputs().
std::vector<double> step_works(const Graph& closed, const Tensors& order);

double total_work(const Graph& closed, const Tensors& order);

// By place: the width of the cut after it.
std::vector<double> cut_widths(const Graph& closed, const Tensors& order);

// `start`, and then the other tensors of `order`, as they come there.
Tensors completed(Tensors start, const Tensors& order);

// The tree of an order of with_outputs(graph), over the tensors of `graph`.
SsaPath arranged_path(const Graph& graph, const Graph& closed, const Tensors& order);

}  // namespace harrow::order
