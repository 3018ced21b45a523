#include "plan/order/ends.h"

#include <algorithm>
#include <cmath>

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

void reorder_end(Tree& tree, const Hill& hill, Random& random, Effort& effort) {
  if (hill.operands.size() > kMostEndTensors) return;
  const Scoring& scoring = tree.scoring();
  const Graph network = network_of(tree, hill);
  const Totals totals = tree.totals();
  Score best = scoring.score(totals);
  SsaPath best_path;
  for (std::size_t attempt = 0; attempt < kEndAttempts && !effort.exhausted(); ++attempt) {
    const SsaPath path = first_path(tree, hill, network, random, effort);
    if (widest_step(network, path).width > kHopelessWidth) continue;
    Tree rival(network, scoring, path, {});
    anneal(rival, {kHot, kEndIterations, totals.width}, random, effort);
    reroot(rival);
    const Totals changed = totals_with(tree, totals, hill, rival);
    const Score score = scoring.score(changed);
    if (changed.peak_width > totals.peak_width + kWidthTolerance || score >= best) continue;
    best = score;
    best_path = rival.path();
  }
  if (!best_path.empty()) tree.replace_steps(hill.steps, hill.operands, best_path);
}

}  // namespace

void reorder_ends(Tree& tree, Random& random, Effort& effort) {
  if (!tree.totals().is_long()) return;
  for (std::size_t round = 0; round < kEndHills; ++round) {
    for (unsigned end : {0, 1}) {
      const double look_ahead = std::exp2(random.between(kLeastLookAhead, kMostEndLookAhead));
      reorder_end(tree, hill_around(tree, shoulders(tree)[end], look_ahead), random, effort);
    }
  }
}

}  // namespace harrow::order
