#include "plan/order/ends.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "plan/order/anneal.h"
#include "plan/order/bisect.h"
#include "plan/order/hill.h"
#include "plan/order/path.h"
#include "plan/order/reroot.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// At the far end, the running tensor is one of the operands. It is left out of the bisection, and
// comes last; annealing and rerooting then let it absorb the halves in turn.
SsaPath first_path(const Tree& tree, const Hill& hill, const Graph& network, Random& random,
                   Effort& effort) {
  const auto width = [&](TensorId node) { return tree.nodes()[node].figures.width; };
  const auto widest = std::ranges::max_element(hill.operands, {}, width);
  Tensors last;
  if (width(*widest) > width(hill.steps.back())) last.push_back(widest - hill.operands.begin());
  return bisection_path(network, random, effort, last);
}

// Of the whole tree, if `rival` took the place of the hill.
Totals totals_with(const Tree& tree, Totals totals, const Hill& hill, const Tree& rival) {
  const Totals added = rival.totals();
  totals.work += added.work;
  totals.exchanging += added.exchanging;
  totals.width = std::max(totals.width, added.width);
  totals.peak_width = std::max(totals.peak_width, added.peak_width);
  for (TensorId step : hill.steps) {
    totals.work -= tree.nodes()[step].figures.work;
    totals.exchanging -= tree.nodes()[step].figures.exchanging;
  }
  return totals;
}

bool has_only_allowed_steps(const Tree& tree) {
  const auto steps = std::views::iota(TensorId(tree.graph().size()), TensorId(tree.nodes().size()));
  return std::ranges::all_of(
      steps, [&](TensorId step) { return tree.scoring().allows(tree.sizes_of(step)); });
}

// Another order for a hill.
struct Rival {
  Score score{INFINITY, INFINITY};  // Of the whole tree.
  Hill hill;
  SsaPath path;
};

// The best of a few that need no more memory than the tree does.
Rival find_rival(const Tree& tree, Hill hill, std::size_t iterations, Random& random,
                 Effort& effort) {
  Rival best;
  if (hill.operands.size() > kMostEndTensors) return best;
  const Scoring& scoring = tree.scoring();
  const Graph network = network_of(tree, hill);
  const Totals totals = tree.totals();
  for (std::size_t attempt = 0; attempt < kEndAttempts && !effort.exhausted(); ++attempt) {
    const SsaPath path = first_path(tree, hill, network, random, effort);
    if (widest_step(network, path).width > kHopelessWidth) continue;
    Tree rival(network, scoring, path, {});
    anneal(rival, {kHot, iterations, totals.width}, random, effort);
    reroot(rival);
    if (!has_only_allowed_steps(rival)) continue;
    const Totals changed = totals_with(tree, totals, hill, rival);
    const Score score = scoring.score(changed);
    if (changed.peak_width > totals.peak_width + kWidthTolerance || score >= best.score) continue;
    best.score = score;
    best.path = rival.path();
  }
  best.hill = std::move(hill);
  return best;
}

void adopt_if_better(Tree& tree, const Rival& rival) {
  if (rival.score < tree.scoring().score(tree.totals()))
    tree.replace_steps(rival.hill.steps, rival.hill.operands, rival.path);
}

}  // namespace

void reorder_ends(Tree& tree, Random& random, Effort& effort) {
  if (!tree.totals().is_long()) return;
  for (std::size_t round = 0; round < kEndHills; ++round) {
    for (unsigned end : {0, 1}) {
      const double look_ahead = std::exp2(random.between(kLeastLookAhead, kMostEndLookAhead));
      Hill hill = hill_around(tree, shoulders(tree)[end], look_ahead);
      adopt_if_better(tree, find_rival(tree, std::move(hill), kEndIterations, random, effort));
    }
  }
}

void reorder_ends_row_by_row(Tree& tree, std::size_t iterations, Random& random, Effort& effort) {
  for (const TensorId shoulder : shoulders(tree)) {
    const double before = tree.scoring().score(tree.totals()).seconds;
    Rival best;
    std::size_t tried = 0;  // Steps of the last hill.
    for (double look_ahead = 1; look_ahead < 2 * kMostEndTensors; look_ahead *= kHillGrowth) {
      Hill hill = hill_around(tree, shoulder, look_ahead);
      if (hill.steps.size() <= tried) continue;
      tried = hill.steps.size();
      Rival rival = find_rival(tree, std::move(hill), iterations, random, effort);
      if (rival.score.seconds > kTooDeepEnd * before) break;
      if (rival.score < best.score) best = std::move(rival);
    }
    adopt_if_better(tree, best);
  }
}

}  // namespace harrow::order
