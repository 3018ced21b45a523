#include "plan/order/tree.h"

#include <algorithm>
#include <cmath>

#include "plan/order/path.h"

namespace harrow::order {

Tree::Tree(const Graph& graph, const Scoring& scoring, const SsaPath& path, Slicing slicing)
    : graph_(&graph), scoring_(&scoring), joiner_(graph.indices()) {
  nodes_.reserve(graph.size() + path.size());
  for (TensorId leaf = 0; leaf < graph.size(); ++leaf) nodes_.push_back({.legs = graph.legs(leaf)});
  for (auto [left, right] : path) {
    joiner_.join(nodes_[left].legs, nodes_[right].legs, scratch_);
    nodes_.push_back({.legs = scratch_, .children = {left, right}});
  }
  reslice(std::move(slicing));
}

Tree::Figures Tree::step_figures(const Figures& left, const Figures& right, double width,
                                 double summed) const {
  const double elements = elements_of_width(width);
  const double multiply_adds = elements_of_width(width + summed);
  const StepSizes sizes{left.elements, right.elements, elements, summed};
  const bool varies = left.varies || right.varies;
  const double repeats = varies ? slices_ : scoring_->invariant_repeats(slices_, sizes);
  const double work = repeats * scoring_->step_work(multiply_adds, sizes);
  const double exchanging = repeats * scoring_->step_exchanging(multiply_adds, sizes);
  const double cost = work * scoring_->aversion(sizes) +
                      (scoring_->must_exchange(sizes) ? kExchangeCharge * exchanging : 0);
  return {width, elements, summed, work, exchanging, cost, repeats, varies};
}

void Tree::reslice(Slicing slicing) {
  slicing_ = std::move(slicing);
  widths_ = graph_->indices().widths;
  slices_ = 1;
  for (auto [index, factor] : slicing_) {
    widths_[index] = std::log2(static_cast<double>(graph_->indices().sizes[index] / factor));
    slices_ *= factor;
  }

  for (TensorId leaf = 0; is_leaf(leaf); ++leaf) {
    const double width = width_of(nodes_[leaf].legs, widths_);
    nodes_[leaf].figures = {.width = width, .elements = elements_of_width(width)};
  }
  for (const SlicedIndex& sliced : slicing_) {
    for (TensorId leaf : graph_->holders(sliced.index)) nodes_[leaf].figures.varies = true;
  }
  for (TensorId step : steps_bottom_up()) work_out_figures(nodes_[step]);
}

void Tree::work_out_figures(Node& node) {
  const Node& left = nodes_[node.children[0]];
  const Node& right = nodes_[node.children[1]];
  node.figures = step_figures(left.figures, right.figures, width_of(node.legs, widths_),
                              joiner_.overlap(left.legs, right.legs, widths_).summed);
}

void Tree::replace_steps(const Tensors& steps, Tensors operands, const SsaPath& path) {
  operands.insert(operands.end(), steps.begin(), steps.end());
  for (std::size_t step = 0; step < steps.size(); ++step) {
    Node& node = nodes_[steps[step]];
    node.children = {operands[path[step].first], operands[path[step].second]};
    joiner_.join(nodes_[node.children[0]].legs, nodes_[node.children[1]].legs, scratch_);
    node.legs = scratch_;
    work_out_figures(node);
  }
}

Tree::Rotation Tree::consider(TensorId parent, unsigned side, unsigned kept_side) {
  const Node& top = nodes_[parent];
  const Node& middle = nodes_[top.children[side]];
  Rotation rotation{.parent = parent,
                    .middle = top.children[side],
                    .kept = middle.children[kept_side],
                    .lifted = middle.children[1 - kept_side],
                    .lowered = top.children[1 - side]};
  const Node& kept = nodes_[rotation.kept];
  const Node& lowered = nodes_[rotation.lowered];
  const Overlap overlap = joiner_.overlap(kept.legs, lowered.legs, widths_);
  const double width = kept.figures.width + lowered.figures.width - overlap.shared - overlap.summed;
  rotation.new_middle = step_figures(kept.figures, lowered.figures, width, overlap.summed);
  // The two steps together sum the same indices as before.
  const double summed = top.figures.summed + middle.figures.summed - overlap.summed;
  rotation.new_parent =
      step_figures(rotation.new_middle, nodes_[rotation.lifted].figures, top.figures.width, summed);
  return rotation;
}

void Tree::rotate(const Rotation& rotation) {
  Node& middle = nodes_[rotation.middle];
  joiner_.join(nodes_[rotation.kept].legs, nodes_[rotation.lowered].legs, scratch_);
  middle.legs = scratch_;
  middle.children = {rotation.kept, rotation.lowered};
  middle.figures = rotation.new_middle;
  // Rounding in a width that is worked out from others would grow from rotation to rotation.
  middle.figures.width = width_of(middle.legs, widths_);
  nodes_[rotation.parent].children = {rotation.middle, rotation.lifted};
  nodes_[rotation.parent].figures = rotation.new_parent;
}

Tensors Tree::steps_bottom_up() const {
  Tensors steps;
  steps.reserve(graph_->size());
  if (graph_->size() > 1) steps.push_back(nodes_.size() - 1);
  for (std::size_t next = 0; next < steps.size(); ++next) {
    for (TensorId child : nodes_[steps[next]].children) {
      if (!is_leaf(child)) steps.push_back(child);
    }
  }
  std::ranges::reverse(steps);
  return steps;
}

double Tree::peak_elements(const Tensors& steps) const {
  std::vector<double> peaks;  // By node: the most elements live while it is made.
  peaks.reserve(nodes_.size());
  for (const Node& node : nodes_) peaks.push_back(node.figures.elements);
  for (TensorId step : steps) {
    const auto [left, right] = nodes_[step].children;
    const StepSizes sizes{nodes_[left].figures.elements, nodes_[right].figures.elements,
                          nodes_[step].figures.elements};
    const double operands = std::min(std::max(peaks[left], sizes.left + peaks[right]),
                                     std::max(peaks[right], sizes.right + peaks[left]));
    peaks[step] = std::max(operands, scoring_->step_elements(sizes));
  }
  return peaks.back();
}

Totals Tree::totals() const {
  const Tensors steps = steps_bottom_up();
  Totals totals{.slices = slices_};
  for (const Node& node : nodes_) totals.width = std::max(totals.width, node.figures.width);
  double work_saved = 0;          // By making invariant results only once on each gang.
  double invariant_elements = 0;  // Of the results that the slices use.
  double multiplied = 1;
  for (TensorId step : steps) {
    const Figures& made = nodes_[step].figures;
    totals.work += made.work;
    totals.exchanging += made.exchanging;
    totals.squared_work += made.work * made.work;
    const auto [left, right] = nodes_[step].children;
    totals.has_large_operand |=
        std::min(nodes_[left].figures.elements, nodes_[right].figures.elements) > kLargeOperand;
    multiplied = std::max(
        multiplied, scoring_->least_step_elements({nodes_[left].figures.elements,
                                                   nodes_[right].figures.elements, made.elements}));
    work_saved += made.work * (slices_ / made.repeats - 1);
    for (TensorId child : nodes_[step].children) {
      const Figures& operand = nodes_[child].figures;
      if (made.varies && !operand.varies && !is_leaf(child)) invariant_elements += operand.elements;
    }
  }

  totals.least_peak_width = std::log2(multiplied);

  // Invariant results cost either memory or work.
  const double peak = peak_elements(steps);
  Totals keeping = totals;
  keeping.peak_width = std::log2(peak + invariant_elements);
  totals.peak_width = std::log2(peak);
  totals.work += work_saved;
  return scoring_->score(keeping) <= scoring_->score(totals) ? keeping : totals;
}

SsaPath Tree::path() const {
  SsaPath steps;
  steps.reserve(graph_->size());
  for (const Node& node : std::span(nodes_).subspan(graph_->size())) {
    steps.emplace_back(node.children[0], node.children[1]);
  }
  return linearize(steps);
}

}  // namespace harrow::order
