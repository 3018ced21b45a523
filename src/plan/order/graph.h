// A network as the order search sees it: tensors that are sparse sets of legs.
//
// An index is summed by the step that brings all its *pins* together: one for each of the network's
// tensors that has it, and one more, which never comes, if it is open. So hyper-indices, traces and
// open indices need no cases of their own.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "network/network.h"
#include "plan/plan.h"

namespace harrow::order {

using TensorId = std::uint32_t;
using Tensors = std::vector<TensorId>;

struct Leg {
  IndexId index = 0;
  std::uint32_t pins = 0;  // How many of the index's pins are inside this tensor.
};

using Legs = std::vector<Leg>;  // Distinct indices, in no order.

// By index: log2 of its size.
using Widths = std::vector<double>;

// 2 to this power. Most widths are whole numbers, which need no call of the library.
inline double elements_of_width(double width) {
  if (width >= 0 && width < 1024) {
    const auto whole = static_cast<std::int64_t>(width);
    if (static_cast<double>(whole) == width) return std::bit_cast<double>((1023 + whole) << 52);
  }
  return std::exp2(width);
}

struct IndexTable {
  std::vector<std::uint64_t> sizes;  // As the engine pads them.
  Widths widths;
  std::vector<std::uint32_t> pins;
};

class Graph {
 public:
  // Leaves out indices of size 1, and those that a tensor sums alone.
  explicit Graph(const Network& network);
  Graph(IndexTable indices, std::vector<Legs> tensors);

  const IndexTable& indices() const { return indices_; }
  std::size_t size() const { return tensors_.size(); }
  const Legs& legs(TensorId tensor) const { return tensors_[tensor]; }

  // Those of the index that none of these tensors has: it is open unless this is 0.
  std::uint32_t pins_outside(IndexId index) const;

  std::span<const TensorId> holders(IndexId index) const {
    return {holders_.data() + first_holder_[index], holders_.data() + first_holder_[index + 1]};
  }

 private:
  void list_holders();

  IndexTable indices_;
  std::vector<Legs> tensors_;
  std::vector<std::uint32_t> first_holder_;
  Tensors holders_;
};

double width_of(const Legs& legs, const Widths& widths);

// Widths of the indices that two tensors have in common, and of those that their step sums.
struct Overlap {
  double shared = 0;
  double summed = 0;
};

// Of a step's three tensors.
struct StepWidths {
  double left = 0;
  double right = 0;
  double result = 0;
  double work = 0;  // log2 of its multiply-adds.
};

// Works out steps in time linear in their legs. One thread's scratch space.
class Joiner {
 public:
  explicit Joiner(const IndexTable& indices) : pins_(&indices.pins), held_(pins_->size()) {}

  Overlap overlap(const Legs& left, const Legs& right, const Widths& widths);

  // `result` must be neither operand. It has the left one's legs first, in their order.
  void join(const Legs& left, const Legs& right, Legs& result);

  // For comparing one tensor with many: hold() it, call overlap_held(), then release() it.
  void hold(const Legs& legs);
  Overlap overlap_held(const Legs& other, const Widths& widths) const;
  void release(const Legs& legs);

 private:
  const std::vector<std::uint32_t>* pins_;
  std::vector<std::uint32_t> held_;  // By index: the held tensor's pins.
};

// The same tensors without their legs on `indices`. Open indices stay.
Graph cut_open(const Graph& graph, const Indices& indices);

// `starts`, and then the tensors that can be reached from them without the indices that are marked
// in `ignored`, nearest first.
Tensors breadth_first(const Graph& graph, Tensors starts, const std::vector<bool>& ignored);

std::vector<Tensors> components(const Graph& graph);

}  // namespace harrow::order
