#include "plan/order/arrangement.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "plan/order/path.h"

namespace harrow::order {
namespace {

// The partial results of a list so far, each named by the last tensor that it took in.
class Forest {
 public:
  explicit Forest(const Graph& graph)
      : graph_(graph),
        taken_by_(graph.size()),
        widths_(graph.size()),
        last_holder_(graph.indices().pins.size()),
        pins_(last_holder_.size()) {}

  // Where it joins several partial results, the figures are as if that took one step.
  StepWidths take(TensorId tensor) {
    const IndexTable& indices = graph_.indices();
    taken_by_[tensor] = tensor;
    joined_.clear();
    StepWidths step{.right = width_of(graph_.legs(tensor), indices.widths)};
    for (auto [index, pins] : graph_.legs(tensor)) {
      if (pins_[index] == 0) {
        step.work += indices.widths[index];
      } else if (const TensorId part = part_with(last_holder_[index]); part != tensor) {
        step.work += widths_[part];
        step.right = std::max(step.right, std::min(step.left, widths_[part]));
        step.left = std::max(step.left, widths_[part]);
        taken_by_[part] = tensor;
        joined_.push_back(part);
      }
      last_holder_[index] = tensor;
      pins_[index] += pins;
      if (pins_[index] == indices.pins[index]) step.result -= indices.widths[index];
    }
    widths_[tensor] = step.result += step.work;
    return step;
  }

  // Those that the last tensor was joined with, narrowest first.
  const Tensors& joined() {
    std::ranges::sort(joined_, {}, [&](TensorId part) { return std::pair(widths_[part], part); });
    return joined_;
  }

  bool is_partial_result(TensorId tensor) const { return taken_by_[tensor] == tensor; }

 private:
  TensorId part_with(TensorId tensor) {
    while (!is_partial_result(tensor)) tensor = taken_by_[tensor] = taken_by_[taken_by_[tensor]];
    return tensor;
  }

  const Graph& graph_;
  Tensors taken_by_;                 // By tensor: a later one of its partial result, or itself.
  std::vector<double> widths_;       // By partial result.
  Tensors last_holder_;              // By index.
  std::vector<std::uint32_t> pins_;  // By index: those taken in.
  Tensors joined_;
};

// A partial result as it is written to a path. One that has the output in it is not contracted,
// since the output is to come last: it only lists what it has met, to be contracted backwards.
struct Part {
  Tensors tensors;  // Just one, unless it has the output.
  bool has_output = false;
};

Part join(Part left, Part right, PathBuilder& builder) {
  if (right.has_output) std::swap(left, right);
  if (!left.has_output) return {{builder.join(left.tensors[0], right.tensors[0])}};
  left.tensors.push_back(right.tensors[0]);
  return left;
}

}  // namespace

Graph with_output(const Graph& graph) {
  std::vector<Legs> tensors;
  for (TensorId tensor = 0; tensor < graph.size(); ++tensor) tensors.push_back(graph.legs(tensor));
  Legs open;
  for (IndexId index = 0; index < graph.indices().pins.size(); ++index) {
    if (graph.holders(index).empty()) continue;
    if (const std::uint32_t pins = graph.pins_outside(index)) open.push_back({index, pins});
  }
  tensors.push_back(std::move(open));
  return Graph(graph.indices(), std::move(tensors));
}

std::vector<double> step_costs(const Graph& closed, const Tensors& order, const Room& room) {
  Forest forest(closed);
  std::vector<double> costs;
  costs.reserve(order.size());
  for (TensorId tensor : order) costs.push_back(step_cost(forest.take(tensor), room));
  return costs;
}

std::vector<double> cut_widths(const Graph& closed, const Tensors& order) {
  const IndexTable& indices = closed.indices();
  std::vector<std::uint32_t> taken(indices.pins.size());
  std::vector<double> widths;
  widths.reserve(order.size());
  double width = 0;
  for (TensorId tensor : order) {
    for (auto [index, pins] : closed.legs(tensor)) {
      if (taken[index] == 0) width += indices.widths[index];
      taken[index] += pins;
      if (taken[index] == indices.pins[index]) width -= indices.widths[index];
    }
    widths.push_back(width);
  }
  return widths;
}

Tensors completed(Tensors start, const Tensors& order) {
  std::vector<bool> listed(order.size());
  for (TensorId tensor : start) listed[tensor] = true;
  std::ranges::copy_if(order, std::back_inserter(start), [&](TensorId t) { return !listed[t]; });
  return start;
}

Tensors arms_from_their_tips(const Graph& closed, const Tensors& order) {
  // Backwards, an arm is a partial result of its own until its junction joins it to an older one.
  Forest forest(closed);
  std::vector<Tensors> members(closed.size());  // By partial result, the oldest first.
  std::vector<std::size_t> places(closed.size());
  std::vector<std::size_t> junctions(closed.size());  // By tensor: the place that it is to follow.
  for (std::size_t place = order.size(); place-- > 0;) {
    const TensorId tensor = order[place];
    places[tensor] = junctions[tensor] = place;
    forest.take(tensor);
    Tensors& joint = members[tensor];
    for (TensorId part : forest.joined()) {
      Tensors arm = std::move(members[part]);
      if (joint.empty() || places[arm[0]] > places[joint[0]]) std::swap(joint, arm);
      for (TensorId member : arm) junctions[member] = place;
      joint.insert(joint.end(), arm.begin(), arm.end());
    }
    joint.push_back(tensor);
  }
  Tensors turned = order;
  std::ranges::sort(turned, {}, [&](TensorId tensor) {
    return std::tuple(junctions[tensor], junctions[tensor] != places[tensor], ~places[tensor]);
  });
  return turned;
}

SsaPath arranged_path(const Graph& graph, const Graph& closed, const Tensors& order) {
  Forest forest(closed);
  PathBuilder builder(graph);
  std::vector<Part> parts(closed.size());
  for (TensorId tensor : order) {
    Part part = tensor < graph.size() ? Part{{tensor}} : Part{.has_output = true};
    forest.take(tensor);
    for (TensorId other : forest.joined()) {
      part = join(std::move(parts[other]), std::move(part), builder);
    }
    parts[tensor] = std::move(part);
  }
  for (TensorId tensor : order) {
    if (!forest.is_partial_result(tensor)) continue;
    const Tensors& met = parts[tensor].tensors;
    if (met.empty()) continue;  // The output has no legs.
    TensorId running = met.back();
    for (TensorId other : met | std::views::reverse | std::views::drop(1)) {
      running = builder.join(running, other);
    }
  }
  builder.finish();
  return builder.path();
}

}  // namespace harrow::order
