#include "plan/order/sweep.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <fmt/format.h> //DBG

#include "plan/order/arrangement.h"
#include "plan/order/tunables.h"
#include "plan/order/twins.h"

namespace harrow::order {
namespace {

double env(const char* name, double value) { const char* text = getenv(name); return text ? atof(text) : value; } //DBG
void dump(const Tree& t0) { if (!getenv("DUMP")) return; Tree t(t0.graph(), t0.scoring(), t0.path(), {}); std::vector<double> w; for (auto& n : t.nodes() | std::views::drop(t.graph().size())) w.push_back(std::exp2(n.figures.width + n.figures.summed)); size_t k = w.size() / 50 + 1; for (size_t i = 0; i < w.size(); i += k) fmt::print(stderr, "{:2.0f} ", std::log2(*std::max_element(w.begin() + i, w.begin() + std::min(w.size(), i + k)))); fmt::print(stderr, " total {:.2f}\n", std::log2(std::reduce(w.begin(), w.end()))); } //DBG

// Each component breadth first, towards a far end. The output goes amid its open indices.
Tensors first_order(const Graph& graph, const Legs& open, const Shortcuts& shortcuts,
                    Random& random) {
  const Shortcuts ignored = without_bridges(graph, shortcuts);
  Tensors order;
  for (Tensors& component : components(graph)) {
    component = breadth_first(graph, {component[random.below(component.size())]}, ignored);
    component = breadth_first(graph, {component.back()}, ignored);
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

Graph network_of(const Tree& tree, const Hill& hill) {
  std::vector<Legs> operands;
  for (TensorId operand : hill.operands) operands.push_back(tree.nodes()[operand].legs);
  return Graph(tree.graph().indices(), std::move(operands));
}

Window window_in_the_middle(std::size_t size, Random& random) {
  const double middle = random.between(0.3, 0.7);
  const double reach = random.between(0.02, 0.1);
  return Window{0, size}.part(middle - reach, middle + reach);
}

std::size_t affordable_states(std::size_t states, std::size_t tensors) {
  return std::clamp<std::size_t>(kMostBeamTrail / tensors, 1, std::min(states, kWidestBeam));
}

}  // namespace

Sweep::Sweep(const Graph& graph, const Scoring& scoring, Random& random, Effort& effort)
    : merged_(merge_twins(graph)),
      graph_(merged_.core()),
      scoring_(scoring),
      shortcuts_(find_shortcuts(with_output(graph_))),
      random_(random),
      effort_(effort),
      path_(first_path()) {}

SsaPath Sweep::first_path() {
  const Graph closed = with_output(graph_);
  const double from = random_.between(0.2, 0.5);
  const Tensors order =
      Arranger(closed, shortcuts_, scoring_.cluster_width(), random_, effort_)
          .search_outwards(first_order(graph_, closed.legs(graph_.size()), shortcuts_, random_),
                           Window{0, closed.size()}.part(from, from + kCutWindowShare),
                           affordable_states(kFirstBeam, closed.size()));
  return arranged_path(graph_, closed, order);
}

std::optional<SsaPath> Sweep::parted_path() const {
  if (merged_.steps() == 0) return std::nullopt;
  return part_twins(path(), merged_.steps());
}

double Sweep::cost_of(const Tree& tree, TensorId step) const {
  const auto width = [&](TensorId node) { return tree.nodes()[node].figures.width; };
  const Tree::Node& node = tree.nodes()[step];
  return step_cost({width(node.children[0]), width(node.children[1]), width(step), width(step) + node.figures.summed}, scoring_.cluster_width());
}

void Sweep::improve(std::size_t scale) {
  if (path_.size() < 2 || widest_step(graph_, path_).width > kHopelessWidth) return;
  const Seconds end = effort_.spent() + scale * graph_.size() * kFirstRepairTimePerTensor;
  Tree tree(graph_, scoring_, path_, {});
  dump(tree); //DBG
  // By step. It halves around each failure, so that a step which must be dear hides no others.
  std::vector<double> promise(tree.nodes().size(), 1);
  double failures = 0;
  while (failures < scale * env("FAILS", kFirstFailures) && effort_.spent() < end && !effort_.exhausted()) {
    TensorId dearest = 0;
    double most = 0, total = 0;
    for (TensorId step = graph_.size(); step < promise.size(); ++step) {
      const double cost = cost_of(tree, step);
      total += cost;
      const double appeal = cost * promise[step] * random_.between(1, kRepairGain);
      if (appeal >= most) std::tie(dearest, most) = std::pair(step, appeal);
    }
    effort_.spend(kRotationsPerListedTensor * graph_.size());
    const double look_ahead = std::exp2(random_.between(env("LO", 3), env("HI", 8.5) + std::log2(scale)));
    const Hill hill = hill_around(tree, dearest, look_ahead);
    double at_stake = 0;
    for (TensorId step : hill.steps) at_stake += cost_of(tree, step) / total;
    const double gain = repair(tree, hill, env("BEAM", kFirstBeam) * std::sqrt(scale));
    if (getenv("DUMP")) fmt::print(stderr, "hill {} summit {} look {:.0f} gain {:.2g} spent {:.3f}\n", hill.order.size(), hill.summit, look_ahead, gain / total, effort_.spent().count()); //DBG
    if (gain > 0) dump(tree); //DBG
    failures = (total - gain) * kRepairGain < total ? 0 : failures + 1 - env("STAKE", 0.8) * at_stake;
    for (TensorId step : hill.steps) promise[step] = failures > 0 ? promise[step] / env("DISC", 2) : 1;
  }
  path_ = tree.path();
}

double Sweep::repair(Tree& tree, const Hill& hill, std::size_t states) {
  const Graph network = network_of(tree, hill);
  const Graph closed = with_output(network);
  Arranger arranger(closed, shortcuts_, scoring_.cluster_width(), random_, effort_);
  const std::size_t size = closed.size();
  states = affordable_states(states, size);
  Tensors order;
  if (random_.fraction() < env("DRAW", 0.65)) {
    if (getenv("DUMP")) fmt::print(stderr, "draw "); //DBG
    order = arranger.search_outwards(arranger.drawn_order(), window_in_the_middle(size, random_), states);
  } else {
    const Window side = random_.below(2) ? Window{1, hill.summit} : Window{hill.summit, size - 1};
    order = arranger.search_outwards(hill.order, side, states);
  }

  double old_cost = 0;
  for (TensorId step : hill.steps) old_cost += cost_of(tree, step);
  const double new_cost = arranger.cost_of(order);
  if (new_cost * kNearlyOne >= old_cost) return 0;
  tree.replace_steps(hill.steps, hill.operands, arranged_path(network, closed, order));
  return old_cost - new_cost;
}

}  // namespace harrow::order
