// The part of a contraction tree around one step that is worth ordering anew: it reaches out in
// every direction, up the tree as well as down, as far as a narrow tensor.
//
// What lies beyond stays as it is, and counts as one tensor. So a hill is a small network of its
// own. In a strip it is some rows between two large tensors, and at a junction it has three.
#pragma once

#include <array>
#include <cstddef>

#include "plan/order/tree.h"

namespace harrow::order {

struct Hill {
  Tensors steps;     // Of the tree. The last is the topmost.
  Tensors operands;  // The nodes that those steps join.
  // The operands by their places in `operands`, as the tree now takes them along the hill's widest
  // path. One more number stands for the output: the rest of the tree, above the topmost step.
  Tensors order;
  std::size_t summit = 0;  // The place in `order` of the step that it was built around.
};

// In each direction it ends at the first tensor, at least half of `look_ahead` steps away, that no
// narrower one follows for that many steps.
Hill hill_around(const Tree& tree, TensorId step, std::size_t look_ahead);

// Its operands as the tensors of a network.
Graph network_of(const Tree& tree, const Hill& hill);

// Going both ways from the dearest step along the widest tensors: the last steps that are still
// dear. Beyond them lie the ends of the sweep.
std::array<TensorId, 2> shoulders(const Tree& tree);

}  // namespace harrow::order
