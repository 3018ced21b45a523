#include "plan/order/tree.h"

#include <gtest/gtest.h>

#include "plan/order/anneal.h"
#include "plan/order/path.h"
#include "plan/order/reroot.h"
#include "plan/order/slicing.h"
#include "plan/testing/networks.h"

namespace harrow::order {
namespace {

using namespace testing;

const PlanOptions kByFlops{.objective = Objective::kFlops};

TEST(Tree, CountsHyperIndicesTracesAndOpenIndicesAsAPlainWalkDoes) {
  const Scoring scoring({}, kByFlops);
  for (unsigned seed = 0; seed < 500; ++seed) {
    const Network network = perverse_network(seed);
    const Graph graph(network);
    const SsaPath path = path_in_given_order(network);
    const double expected = cost_of(network, path).multiply_adds;
    EXPECT_NEAR(Tree(graph, scoring, path, {}).totals().work, expected,
                3.01 * kTieBreakElement * expected)
        << seed;
  }
}

TEST(Tree, AfterRotationsAndSlicesHasTheFiguresOfOneBuiltAfresh) {
  const Scoring scoring({.nodes = 4}, {});
  const PlanOptions options;
  Budget budget(options, {});
  for (unsigned seed = 0; seed < 500; ++seed) {
    const Network network = perverse_network(seed);
    const Graph graph(network);
    Random random(seed);
    Effort effort(budget);
    Tree tree(graph, scoring, path_in_given_order(network), {});
    slice_to_count(tree, seed % 8, random);
    anneal(tree, {.temperature = 5, .iterations = 30, .width_limit = 100}, random, effort);

    check_path(tree.path(), graph.size());
    const Totals afresh = Tree(graph, scoring, tree.path(), tree.slicing()).totals();
    EXPECT_NEAR(tree.totals().work, afresh.work, 1e-9 * afresh.work) << seed;
    EXPECT_NEAR(tree.totals().width, afresh.width, kWidthTolerance) << seed;
  }
}

TEST(Tree, RerootingTurnsTwoHalvesThatMeetIntoOneSweep) {
  const Network network = peps_norm(Lattice::kSquare, 9, 20);
  const Graph graph(network);
  PathBuilder halves(graph);
  TensorId front = 0;
  TensorId back = graph.size() - 1;
  for (TensorId next = 1; next < graph.size() / 2; ++next) {
    front = halves.join(front, next);
    back = halves.join(back, graph.size() - 1 - next);
  }
  halves.finish();
  const Scoring scoring({.nodes = 32, .memory = 32 * MiB}, {});
  Tree tree(graph, scoring, halves.path(), {});
  const Totals before = tree.totals();

  reroot(tree);
  EXPECT_LT(tree.totals().peak_width, before.peak_width - 0.1);
  EXPECT_NEAR(tree.totals().peak_width, tree.totals().width, 0.01);
  EXPECT_LT(cost_of(network, tree.path()).multiply_adds,
            1.001 * cost_of(network, halves.path()).multiply_adds);
}

}  // namespace
}  // namespace harrow::order
