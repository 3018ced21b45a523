#include "plan/order/sweep.h"

#include <algorithm>

#include "plan/order/arranger.h"
#include "plan/order/ends.h"
#include "plan/order/repair.h"
#include "plan/order/tunables.h"
#include "plan/order/twins.h"

namespace harrow::order {
namespace {

// Each component breadth first, towards a far end. The output goes amid its open indices.
Tensors first_order(const Graph& graph, const Legs& open, const Shortcuts& shortcuts,
                    Random& random) {
  const Shortcuts ignored = without_bridges(graph, shortcuts);
  Tensors order;
  for (Tensors& component : components(graph)) {
    if (component.size() > 2) {  // There may be thousands of scalars.
      component = breadth_first(graph, {component[random.below(component.size())]}, ignored);
      component = breadth_first(graph, {component.back()}, ignored);
    }
    order.insert(order.end(), component.rbegin(), component.rend());
  }
  std::vector<bool> is_open(ignored.size());
  for (Leg leg : open) is_open[leg.index] = true;
  auto place = order.begin();
  for (std::size_t passed = 0; 2 * passed < open.size(); ++place) {
    for (Leg leg : graph.legs(*place)) passed += is_open[leg.index];
  }
  order.insert(place, graph.size());
  return order;
}

}  // namespace

Sweep::Sweep(const Graph& graph, const Scoring& scoring, Room room, Random& random, Effort& effort)
    : merged_(merge_twins(graph)),
      graph_(merged_.core()),
      scoring_(scoring),
      room_(room),
      shortcuts_(find_shortcuts(with_output(graph_))),
      random_(random),
      effort_(effort),
      path_(first_path()) {}

SsaPath Sweep::first_path() {
  const Graph closed = with_output(graph_);
  const Tensors order =
      Arranger(closed, shortcuts_, room_, random_, effort_)
          .search_outwards(first_order(graph_, closed.legs(graph_.size()), shortcuts_, random_),
                           wide_window(closed.size(), random_), kFirstBeam);
  return arranged_path(graph_, closed, order);
}

std::optional<SsaPath> Sweep::parted_path() const {
  if (merged_.steps() == 0) return std::nullopt;
  return part_twins(path(), merged_.steps());
}

std::optional<SsaPath> Sweep::path_with_cheaper_ends() {
  if (!can_be_repaired()) return std::nullopt;
  Tree tree(graph_, scoring_, path_, {});
  const double before = tree.totals().work;
  reorder_ends(tree, random_, effort_);
  if (tree.totals().work * kEndGain >= before) return std::nullopt;
  return merged_.expand(tree.path());
}

bool Sweep::can_be_repaired() const {
  return path_.size() >= 2 && widest_step(graph_, path_).width <= kHopelessWidth;
}

void Sweep::improve(std::size_t scale) {
  if (!can_be_repaired()) return;
  Tree tree(graph_, scoring_, path_, {});
  const double before = tree.totals().work;
  repair_tree(tree, shortcuts_, room_, scale, random_, effort_);
  settled_ = tree.totals().work * kProgress > before;
  path_ = tree.path();
}

}  // namespace harrow::order
