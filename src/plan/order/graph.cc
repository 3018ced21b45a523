#include "plan/order/graph.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/index_factors.h"

namespace harrow::order {
namespace {

Indices distinct(Indices indices) {
  std::ranges::sort(indices);
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
  return indices;
}

IndexTable tabulate(const Network& network) {
  IndexTable table;
  for (std::uint64_t size : network.sizes) {
    table.sizes.push_back(padded_size(size));
    table.widths.push_back(std::log2(static_cast<double>(table.sizes.back())));
  }
  table.pins.resize(network.sizes.size());
  for (const Indices& input : network.inputs) {
    for (IndexId index : distinct(input)) ++table.pins[index];
  }
  for (IndexId index : network.output) ++table.pins[index];
  return table;
}

struct Visited {
  explicit Visited(const Graph& graph)
      : tensors(graph.size()), indices(graph.indices().pins.size()) {}

  std::vector<bool> tensors;
  std::vector<bool> indices;
};

Tensors visit_from(const Graph& graph, Tensors reached, Visited& visited) {
  for (TensorId start : reached) visited.tensors[start] = true;
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (Leg leg : graph.legs(reached[next])) {
      if (visited.indices[leg.index]) continue;
      visited.indices[leg.index] = true;
      for (TensorId neighbour : graph.holders(leg.index)) {
        if (!visited.tensors[neighbour]) reached.push_back(neighbour);
        visited.tensors[neighbour] = true;
      }
    }
  }
  return reached;
}

}  // namespace

Graph::Graph(const Network& network) : indices_(tabulate(network)) {
  tensors_.reserve(network.inputs.size());
  for (const Indices& input : network.inputs) {
    Legs& legs = tensors_.emplace_back();
    legs.reserve(input.size());
    for (IndexId index : distinct(input)) {
      if (indices_.sizes[index] > 1 && indices_.pins[index] > 1) legs.push_back({index, 1});
    }
  }
  list_holders();
}

Graph::Graph(IndexTable indices, std::vector<Legs> tensors)
    : indices_(std::move(indices)), tensors_(std::move(tensors)) {
  list_holders();
}

void Graph::list_holders() {
  first_holder_.assign(indices_.pins.size() + 1, 0);
  for (const Legs& legs : tensors_) {
    for (Leg leg : legs) ++first_holder_[leg.index];
  }
  std::partial_sum(first_holder_.begin(), first_holder_.end(), first_holder_.begin());
  holders_.resize(first_holder_.back());
  for (TensorId tensor = 0; tensor < size(); ++tensor) {
    for (Leg leg : tensors_[tensor]) holders_[--first_holder_[leg.index]] = tensor;
  }
}

std::uint32_t Graph::pins_outside(IndexId index) const {
  std::uint32_t pins = indices_.pins[index];
  for (TensorId holder : holders(index)) {
    pins -= std::ranges::find(legs(holder), index, &Leg::index)->pins;
  }
  return pins;
}

double width_of(const Legs& legs, const Widths& widths) {
  double width = 0;
  for (Leg leg : legs) width += widths[leg.index];
  return width;
}

void Joiner::hold(const Legs& legs) {
  for (Leg leg : legs) held_[leg.index] = leg.pins;
}

void Joiner::release(const Legs& legs) {
  for (Leg leg : legs) held_[leg.index] = 0;
}

Overlap Joiner::overlap_held(const Legs& other, const Widths& widths) const {
  Overlap overlap;
  for (Leg leg : other) {
    const std::uint32_t held = held_[leg.index];
    if (held == 0) continue;
    overlap.shared += widths[leg.index];
    if (held + leg.pins == (*pins_)[leg.index]) overlap.summed += widths[leg.index];
  }
  return overlap;
}

Overlap Joiner::overlap(const Legs& left, const Legs& right, const Widths& widths) {
  const bool left_is_shorter = left.size() < right.size();
  const Legs& shorter = left_is_shorter ? left : right;
  hold(shorter);
  const Overlap overlap = overlap_held(left_is_shorter ? right : left, widths);
  release(shorter);
  return overlap;
}

void Joiner::join(const Legs& left, const Legs& right, Legs& result) {
  result.resize(left.size() + right.size());
  std::size_t count = 0;
  hold(right);
  for (Leg leg : left) {
    leg.pins += std::exchange(held_[leg.index], 0);
    result[count] = leg;
    count += leg.pins < (*pins_)[leg.index];
  }
  for (Leg leg : right) {
    result[count] = leg;
    count += std::exchange(held_[leg.index], 0) != 0;
  }
  result.resize(count);
}

Graph cut_open(const Graph& graph, const Indices& indices) {
  std::vector<Legs> tensors;
  for (TensorId tensor = 0; tensor < graph.size(); ++tensor) tensors.push_back(graph.legs(tensor));
  for (IndexId index : indices) {
    if (graph.pins_outside(index) > 0) continue;
    for (TensorId holder : graph.holders(index)) {
      std::erase_if(tensors[holder], [&](Leg leg) { return leg.index == index; });
    }
  }
  return Graph(graph.indices(), std::move(tensors));
}

Tensors breadth_first(const Graph& graph, Tensors starts, const std::vector<bool>& ignored) {
  Visited visited(graph);
  visited.indices = ignored;
  return visit_from(graph, std::move(starts), visited);
}

std::vector<Tensors> components(const Graph& graph) {
  Visited visited(graph);
  std::vector<Tensors> found;
  for (TensorId tensor = 0; tensor < graph.size(); ++tensor) {
    if (!visited.tensors[tensor]) found.push_back(visit_from(graph, {tensor}, visited));
  }
  return found;
}

}  // namespace harrow::order
