#include "plan/order/path.h"

#include <numeric>
#include <queue>

#include "base/confinement.h"
#include "base/error.h"

namespace harrow::order {

void check_path(const SsaPath& path, std::size_t tensors) {
  std::vector<bool> used(tensors + path.size());
  for (std::size_t step = 0; step < path.size(); ++step) {
    const auto [left, right] = path[step];
    const auto refuse = [&](const std::string& fault) {
      throw Refused("step {} of the path, ({}, {}), {}", step, left, right, fault);
    };
    if (left == right) refuse("joins a tensor with itself");
    for (TensorId tensor : {left, right}) {
      if (tensor >= tensors + step) {
        refuse(fmt::format("names tensor {}, but only 0 to {} exist by then", tensor,
                           tensors + step - 1));
      }
      if (used[tensor]) refuse(fmt::format("uses tensor {} a second time", tensor));
      used[tensor] = true;
    }
  }
  if (path.size() + 1 != tensors) {
    throw Refused("the path has {} steps, but joining {} tensors takes {}", path.size(), tensors,
                  tensors - 1);
  }
}

SsaPath linearize(const SsaPath& steps) {
  if (steps.empty()) return {};
  const std::size_t leaves = steps.size() + 1;
  Tensors top_down = {static_cast<TensorId>(leaves + steps.size() - 1)};
  for (std::size_t next = 0; next < top_down.size(); ++next) {
    const auto [left, right] = steps[top_down[next] - leaves];
    if (left >= leaves) top_down.push_back(left);
    if (right >= leaves) top_down.push_back(right);
  }
  std::vector<std::uint32_t> steps_in(leaves + steps.size());  // By subtree.
  for (auto step = top_down.rbegin(); step != top_down.rend(); ++step) {
    const auto [left, right] = steps[*step - leaves];
    steps_in[*step] = steps_in[left] + steps_in[right] + 1;
  }

  // Each subtree takes the stretch of the path that ends at its own step.
  Tensors numbers(steps_in.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  SsaPath path(steps.size());
  for (TensorId step : top_down) {
    auto [first, second] = steps[step - leaves];
    if (steps_in[first] < steps_in[second]) std::swap(first, second);
    if (second >= leaves) numbers[second] = numbers[step] - 1;
    if (first >= leaves) numbers[first] = numbers[step] - 1 - steps_in[second];
    path[numbers[step] - leaves] = {numbers[first], numbers[second]};
  }
  return path;
}

PathBuilder::PathBuilder(const Graph& graph)
    : widths_(graph.indices().widths), joiner_(graph.indices()), used_(graph.size()) {
  legs_.reserve(2 * graph.size());
  for (TensorId tensor = 0; tensor < graph.size(); ++tensor) legs_.push_back(graph.legs(tensor));
}

TensorId PathBuilder::join(TensorId left, TensorId right) {
  heed_confinement();
  const TensorId result = legs_.size();
  Legs legs;
  joiner_.join(legs_[left], legs_[right], legs);
  legs_.push_back(std::move(legs));
  used_.push_back(false);
  for (TensorId operand : {left, right}) {
    legs_[operand] = Legs();
    used_[operand] = true;
  }
  if (width(result) > widest_.width) widest_ = {path_.size(), width(result)};
  path_.emplace_back(left, right);
  return result;
}

Tensors PathBuilder::unused() const {
  Tensors tensors;
  for (TensorId tensor = 0; tensor < used_.size(); ++tensor) {
    if (!used_[tensor]) tensors.push_back(tensor);
  }
  return tensors;
}

void PathBuilder::finish() {
  using Entry = std::pair<double, TensorId>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> smallest;
  for (TensorId tensor : unused()) smallest.emplace(width(tensor), tensor);
  while (smallest.size() > 1) {
    const TensorId left = smallest.top().second;
    smallest.pop();
    const TensorId result = join(left, smallest.top().second);
    smallest.pop();
    smallest.emplace(width(result), result);
  }
}

PathBuilder::WidestStep widest_step(const Graph& graph, const SsaPath& path) {
  PathBuilder builder(graph);
  for (auto [left, right] : path) builder.join(left, right);
  return builder.widest();
}

}  // namespace harrow::order
