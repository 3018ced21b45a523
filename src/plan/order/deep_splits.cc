#include "plan/order/deep_splits.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/order/arrangement.h"
#include "plan/order/effort.h"
#include "plan/order/min_cut.h"
#include "plan/order/simplify.h"
#include "plan/order/tree.h"

namespace harrow::order {
namespace {

// Of the tree's tensors, each weighted by the work of making it.
double usual_width(const Tree& tree) {
  double sum = 0;
  for (const Tree::Node& node : tree.nodes()) sum += node.figures.work * node.figures.width;
  return sum / tree.totals().work;
}

// Between its first fifth and its last. It is 0 if the graph is not connected.
double narrowest_front(const Graph& graph) {
  const std::vector<bool> none(graph.indices().pins.size());
  Tensors order = breadth_first(graph, {breadth_first(graph, {0}, none).back()}, none);
  const std::size_t fifth = graph.size() / 5;
  if (fifth == 0 || order.size() < graph.size()) return 0;
  const PlanOptions options;
  Budget budget(options, {});
  Effort effort(budget);
  const std::size_t before = move_to_narrowest_cut(graph, order, fifth, 4 * fifth, effort);
  return cut_widths(graph, order)[before - 1];
}

using Couplings = std::vector<std::vector<double>>;  // A symmetric matrix.

// Stoer and Wagner's method: list the parts so that each is the most strongly coupled to those
// before it. No cut between the last two is less than that around the last, so they can be merged.
double minimum_cut(Couplings couplings) {
  std::vector<std::size_t> parts(couplings.size());
  std::iota(parts.begin(), parts.end(), 0);
  double least = INFINITY;
  for (; parts.size() > 1; parts.pop_back()) {
    std::vector<double> pull(couplings.size());
    for (auto next = parts.begin(); next + 1 != parts.end();) {
      for (auto later = next + 1; later != parts.end(); ++later)
        pull[*later] += couplings[*next][*later];
      ++next;
      std::iter_swap(next, std::ranges::max_element(next, parts.end(), {},
                                                    [&](std::size_t part) { return pull[part]; }));
    }
    const std::size_t last = parts.back(), into = parts[parts.size() - 2];
    least = std::min(least, pull[last]);
    for (const std::size_t part : parts)
      couplings[part][into] = couplings[into][part] += couplings[last][part];
  }
  return least;
}

// Of the new bonds between two groups of qubits, which are the parts that only those bonds connect.
// It is 0 if they are too many for the front to be theirs.
double weakest_coupling(const Graph& graph, IndexId first_new, double front) {
  Indices bonds(graph.indices().pins.size() - first_new);
  std::iota(bonds.begin(), bonds.end(), first_new);
  const std::vector<Tensors> qubits = components(cut_open(graph, bonds));
  if (qubits.size() < 2 || static_cast<double>(qubits.size()) > 2 * front) return 0;
  std::vector<std::size_t> qubit_of(graph.size());
  for (std::size_t qubit = 0; qubit < qubits.size(); ++qubit) {
    for (const TensorId tensor : qubits[qubit]) qubit_of[tensor] = qubit;
  }
  Couplings couplings(qubits.size(), std::vector<double>(qubits.size()));
  for (const IndexId bond : bonds) {
    for (const TensorId one : graph.holders(bond)) {
      for (const TensorId other : graph.holders(bond))
        couplings[qubit_of[one]][qubit_of[other]] += graph.indices().widths[bond];
    }
  }
  return minimum_cut(std::move(couplings));
}

}  // namespace

bool no_sweep_gains_by_split(const Network& whole, const SsaPath& path, const Network& split) {
  if (path.empty()) return false;
  const double front = [&] {
    const Graph graph(whole);
    const Scoring scoring({}, {.objective = Objective::kFlops});
    return usual_width(Tree(graph, scoring, path, {}));
  }();
  const Graph graph(split);
  return weakest_coupling(graph, whole.sizes.size(), front) > front &&
         narrowest_front(simplify(graph).core()) > front - kDistinctWidth;
}

}  // namespace harrow::order
