#include "plan/order/search.h"

#include <gtest/gtest.h>

#include "plan/order/bisect.h"
#include "plan/order/greedy.h"
#include "plan/order/simplify.h"
#include "plan/order/sweep.h"
#include "plan/testing/networks.h"

namespace harrow::order {
namespace {

using namespace testing;

SsaPath best_path(const Network& network, const PlanOptions& options = {}) {
  const Simplified simplified = simplify(Graph(network));
  const Scoring scoring({.nodes = 32, .memory = 128 * MiB}, options);
  return simplified.expand(
      search_orders({simplified.core(), scoring, {}, options}, {}).finalists.at(0).path);
}

// The search gets the network shuffled; the hand takes the tensors in their given order.
void expect_as_good_as_by_hand(const Network& network) {
  const PathCost by_hand = cost_of(network, path_in_given_order(network));
  const Network given = shuffled(network);
  const PathCost found = cost_of(given, best_path(given));
  EXPECT_LE(found.multiply_adds, 1.05 * by_hand.multiply_adds);
  EXPECT_LE(found.width, by_hand.width + kWidthTolerance);
}

TEST(Search, EveryStartJoinsAllTheTensorsOfAnyNetwork) {
  const PlanOptions options;
  Budget budget(options, {});
  for (unsigned seed = 0; seed < 500; ++seed) {
    const Graph graph(perverse_network(seed));
    Random random(seed);
    Effort effort(budget);
    const Scoring scoring({}, {});
    Sweep sweep(graph, scoring, {scoring.cluster_width()}, random, effort);
    sweep.improve(1);
    check_path(sweep.path(), graph.size());
    check_path(greedy_path(graph, random), graph.size());
    check_path(bisection_path(graph, random, effort), graph.size());
    const Simplified simplified = simplify(graph);
    check_path(simplified.expand(greedy_path(simplified.core(), random)), graph.size());
  }
}

TEST(Search, SlicingThatDoublesTheWorkDoesNotWinByAHair) {
  const Scoring scoring({.nodes = 6, .memory = 2 * GiB}, {.gang_size = 1});
  const Totals whole{.work = 1e12, .width = 26, .peak_width = 26};
  Totals sliced{.work = 1.98e12, .slices = 2, .width = 26, .peak_width = 26};
  EXPECT_LT(scoring.score(whole), scoring.score(sliced));
  sliced.work = 1.8e12;
  EXPECT_GT(scoring.score(whole), scoring.score(sliced));
}

// A real site with bonds of 9 fits a tile. Merged with the site at the edge it has fewer flops, but
// needs a panel pass, which is far slower.
TEST(Search, AnOperandThatFitsATileIsNotMergedIntoOneThatDoesNot) {
  const Scoring scoring({.nodes = 32, .memory = 64 * MiB}, {}, ElementType::kFloat64);
  const auto work = [&](double elements, double terms, double columns) {
    return scoring.step_work(elements * columns, {elements, terms * columns,
                                                  elements / terms * columns, std::log2(terms)});
  };
  const double elements = std::pow(9, 8);
  EXPECT_LT(work(elements, 81, 81) + work(elements, 81, 9), work(elements, 729, 81));
}

TEST(Search, FindsWidth26ForTheShuffledStrip) {
  const Network network = shuffled(peps_norm(Lattice::kSquare, 12, 167));
  const PathCost cost = cost_of(network, best_path(network));
  EXPECT_EQ(cost.width, 26);
  EXPECT_LE(std::log10(cost.multiply_adds), 12.28);
}

TEST(Search, EndsWithTheFirstSweepOfAVeryLongThinStrip) {
  const Network network = shuffled(patch(6, 3000, [](int, int) { return true; }));
  const Simplified simplified = simplify(Graph(network));
  const auto search = [&](const PlanOptions& options) {
    return search_orders({simplified.core(), Scoring({}, options), {}, options}, {});
  };
  const Findings brief = search({}), whole_round = search({.budget = Seconds()});
  EXPECT_LT(brief.spent, whole_round.spent);
  EXPECT_LT(brief.leader_seconds, 1.5 * whole_round.leader_seconds);
}

TEST(Search, SweepsAStripWithBondsOfThree) {
  expect_as_good_as_by_hand(peps_norm(Lattice::kSquare, 6, 60, 3));
}

TEST(Search, SweepsACylinder) {
  expect_as_good_as_by_hand(peps_norm(Lattice::kCylinder, 10, 50));
}

TEST(Search, SweepsATriangularLattice) {
  expect_as_good_as_by_hand(peps_norm(Lattice::kTriangular, 6, 60));
}

TEST(Search, SweepsAHoneycombWhoseBreadthFirstFrontSlants) {
  expect_as_good_as_by_hand(peps_norm(Lattice::kHoneycomb, 22, 90));
}

TEST(Search, SweepsTowardsOpenIndices) {
  Network network = peps_norm(Lattice::kHoneycomb, 12, 100, 3);
  const std::size_t last = network.inputs.size() - 1;
  for (std::size_t back = 0; back < 4; ++back) {
    network.output.push_back(add_index(network, 2, {last - back}));
  }
  expect_as_good_as_by_hand(network);
}

TEST(Search, SweepsPastAHole) {
  for (double radius : {3, 4, 6}) {
    expect_as_good_as_by_hand(patch(
        25, 160, [&](int row, int column) { return std::hypot(row - 80, column - 12) > radius; }));
  }
}

TEST(Search, SweepsThroughANeck) {
  for (int neck : {6, 12, 18}) {
    expect_as_good_as_by_hand(patch(25, 160, [&](int row, int column) {
      return row < 70 || row > 75 || std::abs(2 * column - 24) <= neck;
    }));
  }
}

TEST(Search, SweepsShortRoomsBetweenNecks) {
  const Network rooms = patch(
      24, 100, [](int row, int column) { return row % 25 < 22 || (column >= 4 && column < 16); });
  const Network given = shuffled(rooms);
  EXPECT_LE(cost_of(given, best_path(given)).multiply_adds,
            1.05 * cost_of(rooms, path_in_given_order(rooms)).multiply_adds);
}

TEST(Search, IsNotMisledByBondsThatReachFarAlongAStrip) {
  Network network = patch(18, 150, [](int, int) { return true; });
  for (std::size_t site = 100; site < 1600; site += 271) add_index(network, 2, {site, site + 1003});
  expect_as_good_as_by_hand(network);
}

TEST(Search, SweepsASideArmOnItsOwn) {
  const auto strip = [](int, int column) { return column < 20; };
  const auto with_arm = [&](int row, int column) { return strip(row, column) || row / 4 == 15; };
  const Network alone = patch(20, 120, strip);
  const Network network = shuffled(patch(150, 120, with_arm));
  EXPECT_LE(cost_of(network, best_path(network)).multiply_adds,
            1.3 * cost_of(alone, path_in_given_order(alone)).multiply_adds);
}

TEST(Search, SweepsADeepCircuitAlongTime) {
  expect_as_good_as_by_hand(circuit(5, 100));
}

TEST(Search, CutsAShallowCircuitAcrossSpace) {
  const Network network = circuit(7, 8);
  const double along_time = cost_of(network, path_in_given_order(network)).multiply_adds;
  EXPECT_LT(cost_of(network, best_path(network)).multiply_adds, 1e-5 * along_time);
}

TEST(Search, TheSeedDecidesThePath) {
  const Network network = shuffled(circuit(6, 10));
  EXPECT_EQ(best_path(network, {.seed = 7}), best_path(network, {.seed = 7}));
  EXPECT_NE(best_path(network, {.seed = 7}), best_path(network, {.seed = 8}));
}

TEST(Search, SeveralThreadsShareOneContest) {
  const Network network = shuffled(circuit(6, 10));
  const SsaPath path = best_path(network, {.budget = Seconds(0.2), .search_threads = 4});
  check_path(path, network.inputs.size());
}

TEST(Search, AnIndexOnThousandsOfTensorsIsNoObstacle) {
  Network network;
  const IndexId batch = add_index(network, 8192, {0});
  for (std::size_t tensor = 1; tensor < 3000; ++tensor) {
    add_index(network, 2, {tensor - 1, tensor});
    network.inputs[tensor].push_back(batch);
  }
  network = shuffled(network);
  EXPECT_LE(cost_of(network, best_path(network)).width, 15);
}

}  // namespace
}  // namespace harrow::order
