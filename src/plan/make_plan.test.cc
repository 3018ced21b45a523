#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/confinement.h"
#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "plan/geometry.h"
#include "plan/layout/lay_out.h"
#include "plan/plan.h"
#include "plan/testing/networks.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

using namespace order::testing;
using ::testing::AllOf;
using ::testing::HasSubstr;

const ClusterProfile kCluster{.nodes = 32, .memory = 64 * MiB};

std::string refusal(const Network& network, const ClusterProfile& profile,
                    const PlanOptions& options = {}) {
  try {
    make_plan(network, profile, options);
  } catch (const Refused& refused) {
    return refused.what();
  }
  return "accepted";
}

std::uint64_t parts_of(const Plan& plan, IndexId index) {
  std::uint64_t parts = 1;
  for (Mode mode : plan.program.sliced) {
    if (plan.program.origins[mode.id].index == index) parts *= mode.size;
  }
  return parts;
}

TEST(MakePlan, AJobWithASmallShareOfTheClusterWastesLessAndCanStillGrow) {
  const Network network = peps_norm(Lattice::kSquare, 10, 60);
  const ClusterProfile cluster{.nodes = 512, .memory = 64 * MiB};
  const Plan greedy = make_plan(network, cluster, {});
  const Plan modest = make_plan(network, cluster, {.share = 1.0 / 64});
  EXPECT_LT(modest.prediction.work, 0.8 * greedy.prediction.work);
  EXPECT_GT(modest.gang_size, 8u);
}

TEST(MakePlan, ALatticeIsSentOnceForEachRow) {
  const auto sent = [](std::size_t rows) {
    const Plan plan = make_plan(peps_norm(Lattice::kSquare, 11, rows), kCluster, {.gang_size = 32});
    return plan.prediction.bytes_sent / (std::exp2(plan.prediction.width) * sizeof(Complex));
  };
  EXPECT_LT(sent(80) - sent(40), 40);
}

TEST(MakePlan, ARealNetworkFitsHalfTheNodesAndCountsAQuarterOfTheFlops) {
  Network network = peps_norm(Lattice::kSquare, 12, 30);
  const Plan complex = make_plan(network, {.nodes = 64, .memory = 64 * MiB}, {});
  network.element = ElementType::kFloat64;
  EXPECT_NE(refusal(peps_norm(Lattice::kSquare, 12, 30), {.nodes = 18, .memory = 64 * MiB},
                    {.path = complex.path, .may_use_parts = false}),
            "accepted");
  const Plan real = make_plan(network, {.nodes = 18, .memory = 64 * MiB}, {.path = complex.path});
  EXPECT_EQ(real.slices, 1u);
  EXPECT_EQ(real.prediction.flops, complex.prediction.flops / 4);
}

// Slices need caches, and so a little more memory than the whole does.
TEST(MakePlan, SlicesThatFitNowhereAreRefusedForThatReason) {
  const Network network = peps_norm(Lattice::kSquare, 10, 200);
  PlanOptions options{.path = make_plan(network, {}, {}).path, .may_use_parts = false};
  ClusterProfile profile{.nodes = 6, .memory = 30 * MiB};
  while (!lay_out(network, *options.path, {}, profile, options).plan) *profile.memory += MiB / 4;
  EXPECT_EQ(make_plan(network, profile, options).slices, 1u);
  options.min_slices = 16;
  EXPECT_THAT(refusal(network, profile, options),
              ::testing::HasSubstr("was found to fit; one with 1 does"));
}

// The elements that such a sweep makes add up to more than a double can count exactly.
TEST(MakePlan, RefusesEnvironmentsThatAreBeyondAnyMachine) {
  for (const std::uint32_t side : {14, 15, 16, 17}) {
    Network network;
    network.inputs.resize(side * side);
    for (std::uint32_t site = 0; site < side * side; ++site) {
      if (site % side > 0) add_index(network, 3, {site - 1, site});
      if (site >= side) add_index(network, 3, {site - side, site});
    }
    SsaPath path;
    const auto join = [&](std::uint32_t left, std::uint32_t right) -> std::uint32_t {
      path.emplace_back(left, right);
      return side * side + path.size() - 1;
    };
    const auto third = [&](std::uint32_t number) {
      const std::uint32_t length = divide_up(side * side, 3), first = number * length;
      std::uint32_t running = first;
      for (auto next = first + 1; next < std::min(first + length, side * side); ++next) {
        running = join(running, next);
      }
      return running;
    };
    join(join(third(0), third(1)), third(2));
    EXPECT_THAT(refusal(network, {.nodes = 5, .memory = 64 * MiB},
                        {.path = path,
                         .gang_size = 2,
                         .environments = network.inputs,
                         .snapshot_disk = 8 * GiB}),
                HasSubstr("makes a tensor of"));
  }
}

// Ticks count the work of layouts alike on any machine.
TEST(MakePlan, AShortBudgetIsNotSpentAgainAndAgainOnOrdersThatAreFarTooWide) {
  const Network network = peps_norm(Lattice::kSquare, 13, 30);
  const auto work_to_refuse = [&](const std::optional<SsaPath>& path) {
    const std::uint64_t before = hang_detection::own_ticks;
    EXPECT_THAT(refusal(network, {.nodes = 6, .memory = 128 * MiB},
                        {.budget = Seconds(), .path = path, .environments = network.inputs}),
                HasSubstr("such nodes would fit it"));
    return hang_detection::own_ticks - before;
  };
  EXPECT_LT(work_to_refuse({}), 3 * work_to_refuse(path_in_given_order(network)));
}

// The environments of a trace of three matrices of 2^27 x 2^27, each made from three small ones.
TEST(MakePlan, RefusesAMultiplyOfBillionsOfBlocksInLittleMemory) {
  if (!Confinement::counts_memory()) GTEST_SKIP() << "a sanitizer has its own operator new";
  Network network;
  for (std::size_t side = 0; side < 3; ++side) {
    for (std::size_t k = 0; k < 3; ++k) {
      add_index(network, 512, {3 * side + k, 3 * ((side + 1) % 3) + k});
    }
  }
  const SsaPath path{{0, 1}, {9, 2}, {3, 4}, {11, 5}, {6, 7}, {13, 8}, {10, 12}, {15, 14}};
  Confinement confinement([](Bytes) { return 8 * MiB; }, {});
  const Confined confined(&confinement);
  EXPECT_THAT(
      refusal(network, kCluster, {.path = path, .gang_size = 2, .environments = network.inputs}),
      HasSubstr("makes a tensor of"));
}

TEST(MakePlan, HonoursWhatIsAskedOfAnyNetwork) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    const Network network = perverse_network(seed);
    const std::uint64_t most_slices =
        std::accumulate(network.sizes.begin(), network.sizes.end(), 1ull, std::multiplies<>());
    PlanOptions options{.seed = seed,
                        .min_slices = std::min<std::uint64_t>(1 + seed % 7, most_slices)};
    if (seed % 2 == 0) options.max_width = seed % 5;
    if (seed % 3 == 0) options.gang_size = 1 + seed % 5;
    if (seed % 4 == 1) options.path = path_in_given_order(network);
    if (seed % 5 == 1 && !network.sizes.empty()) options.sliced = {0, 0};
    const Plan plan = decode_plan(encode_plan(make_plan(network, kCluster, options)));

    EXPECT_GE(plan.slices, options.min_slices);
    EXPECT_LE(plan.prediction.width, options.max_width.value_or(64) + 1e-6);
    EXPECT_EQ(plan.gang_size, options.gang_size.value_or(plan.gang_size));
    EXPECT_EQ(plan.path, options.path.value_or(plan.path));
    for (IndexId index : options.sliced) EXPECT_EQ(parts_of(plan, index), network.sizes[index]);
  }
}

TEST(MakePlan, RefusesMoreSlicesThanTheIndicesAllow) {
  Network network;
  add_index(network, 6, {0, 1});
  add_index(network, 2, {1, 2});
  EXPECT_EQ(make_plan(network, kCluster, {.min_slices = 12}).slices, 12);
  EXPECT_THAT(refusal(network, kCluster, {.min_slices = 13}),
              AllOf(HasSubstr("min_slices is 13"), HasSubstr("only 12")));
}

// Slicing the index that joins the strip's ends is free. Slicing any other doubles the work.
TEST(MakePlan, SlicesAndDistributesAJobTooLargeForTheWholeCluster) {
  Network ring = peps_norm(Lattice::kSquare, 11, 60);
  add_index(ring, 16, {0, ring.inputs.size() - 1});
  const Plan plan = make_plan(shuffled(ring), {.nodes = 12, .memory = 64 * MiB}, {});
  EXPECT_GT(plan.slices, 1);
  EXPECT_GT(plan.min_nodes, 1);
  EXPECT_LT(plan.prediction.flops, 2 * plan.prediction.unsliced_flops);
}

TEST(MakePlan, SlicesATorusAtOneSeamForNothing) {
  Network torus = patch(12, 200, [](int, int) { return true; });
  for (std::size_t site = 0; site < 12; ++site) add_index(torus, 2, {site, site + 12 * 199});
  const double by_hand = cost_of(torus, path_in_given_order(torus)).multiply_adds;
  const Plan plan = make_plan(shuffled(torus), {.nodes = 1, .memory = 64 * MiB}, {});
  EXPECT_GT(plan.slices, 1);
  EXPECT_LT(plan.prediction.flops / 8, 1.1 * by_hand);
}

TEST(MakePlan, TheEndsOfAShortStripCostLessThanASweepOnNoMoreNodes) {
  const Network network = peps_norm(Lattice::kSquare, 12, 24);
  const ClusterProfile cluster{.nodes = 64, .memory = 128 * MiB};
  const Plan by_rows = make_plan(network, cluster, {.path = path_in_given_order(network)});
  const Plan plan = make_plan(shuffled(network), cluster, {});
  EXPECT_TRUE(has_multiply(plan.program));
  EXPECT_LT(plan.prediction.flops, 0.75 * by_rows.prediction.flops);
  EXPECT_LE(plan.min_nodes, by_rows.min_nodes + 1);
}

TEST(MakePlan, FindsALayoutThatOnlyJustFitsWithNoTimeToSearch) {
  const Network network = peps_norm(Lattice::kSquare, 10, 60);
  PlanOptions options{.budget = Seconds(), .path = path_in_given_order(network), .gang_size = 6};
  ClusterProfile cluster{.nodes = 6, .memory = 28 * MiB};
  while (refusal(network, cluster, options) != "accepted") *cluster.memory += 128 * KiB;
  *cluster.memory += 128 * KiB;  // Less than a multiply takes for packing its operands.
  options.path.reset();
  for (options.seed = 0; options.seed < 4; ++options.seed) {
    EXPECT_EQ(refusal(shuffled(network), cluster, options), "accepted") << options.seed;
  }
}

void expect_to_cost_about(const Plan& norm, const Plan& plan) {
  EXPECT_LT(plan.prediction.flops, 1.15 * norm.prediction.flops);
  EXPECT_LT(plan.prediction.bytes_sent, 1.15 * norm.prediction.bytes_sent);
}

TEST(MakePlan, ADensityMatrixCostsWhatTheNormDoes) {
  const ClusterProfile cluster{.nodes = 32, .memory = 128 * MiB};
  for (auto [bond, width] : {std::pair(2u, 12u), std::pair(3u, 7u), std::pair(4u, 5u)}) {
    SCOPED_TRACE(bond);
    const auto plan_with_open = [&](const std::vector<std::size_t>& sites) {
      return make_plan(shuffled(density_matrix(width, 2000 / width, bond, sites)), cluster, {});
    };
    const Plan norm = plan_with_open({});
    const std::size_t site = 800 / width * width + width / 2;
    expect_to_cost_about(norm, plan_with_open({site}));
    expect_to_cost_about(norm, plan_with_open({3 * width + 1}));
    expect_to_cost_about(norm, plan_with_open({site, site + (bond == 3 ? 1 : width)}));
  }
}

TEST(MakePlan, WhatLiesOutsideOpenSitesIsDoneOnceHoweverTheyAreSliced) {
  const ClusterProfile cluster{.nodes = 32, .memory = 128 * MiB};
  const Plan norm = make_plan(shuffled(density_matrix(12, 167, 2, {})), cluster, {});
  const Network network = shuffled(density_matrix(12, 167, 2, {1001, 1002}));
  expect_to_cost_about(norm, make_plan(network, cluster, {.sliced = network.output}));
  expect_to_cost_about(norm, make_plan(network, cluster, {.min_slices = 16}));
}

TEST(MakePlan, DistantOpenSitesPayOnlyForTheRowsBetweenThem) {
  const auto flops = [](const std::vector<std::size_t>& sites) {
    return make_plan(shuffled(density_matrix(10, 200, 2, sites)), kCluster, {}).prediction.flops;
  };
  // A fifth of the rows carry one site's two indices.
  EXPECT_LT(flops({605, 1005}), 1.1 * (0.8 + 0.2 * 4) * flops({}));
}

TEST(MakePlan, ABudgetTooShortToSearchInStillGivesASweep) {
  const Network network = peps_norm(Lattice::kSquare, 12, 30);
  const double by_hand = cost_of(network, path_in_given_order(network)).multiply_adds;
  const Plan plan = make_plan(shuffled(network), {}, {.budget = Seconds(1e-6)});
  EXPECT_LT(plan.prediction.flops / 8, 2 * by_hand);
}

TEST(MakePlan, DistributesALongNetworkAndDoesNotSliceIt) {
  const Plan plan = make_plan(shuffled(peps_norm(Lattice::kSquare, 11, 60)), kCluster, {});
  EXPECT_EQ(plan.slices, 1);
  EXPECT_GT(plan.min_nodes, 1);
}

TEST(MakePlan, SlicesACompactNetworkThatTheClusterCouldNotHold) {
  const ClusterProfile few{.nodes = 2, .memory = 64 * MiB};
  const Plan plan = make_plan(shuffled(circuit(7, 12)), few, {.budget = Seconds(0.5)});
  EXPECT_GT(plan.slices, 1);
  EXPECT_LT(plan.prediction.flops, 10 * plan.prediction.unsliced_flops);
}

TEST(MakePlan, SlicesOpenIndicesOfAnOutputThatDoesNotFit) {
  Network network;
  add_index(network, 4, {0, 1});
  network.output = {add_index(network, 4096, {0}), add_index(network, 4096, {1})};
  const Plan plan = make_plan(network, {.nodes = 2, .memory = 64 * MiB}, {});
  EXPECT_GT(parts_of(plan, network.output[0]) * parts_of(plan, network.output[1]), 1);
}

TEST(MakePlan, ALongJobWithALargeResultHasARangeForEveryNode) {
  const Network product{.inputs = {{0, 2}, {1, 2}}, .output = {0, 1}, .sizes = {2048, 2048, 65536}};
  const Plan plan = make_plan(product, {.nodes = 16, .memory = 512 * MiB},
                              {.path = SsaPath{{0, 1}}, .sliced = {2}, .gang_size = 1});
  EXPECT_GE(plan.ranges(), 16u);
}

TEST(MakePlan, SlicesAChainOfLargeMatricesAlongTheGivenPath) {
  Network network;
  network.output = {add_index(network, 1536, {0}), add_index(network, 1536, {6})};
  for (std::size_t matrix = 0; matrix < 6; ++matrix) add_index(network, 1536, {matrix, matrix + 1});
  const SsaPath path = path_in_given_order(network);
  const Plan plan = make_plan(network, {.nodes = 3, .memory = 64 * MiB}, {.path = path});
  EXPECT_EQ(plan.path, path);
  EXPECT_LT(plan.prediction.flops, 2 * plan.prediction.unsliced_flops);
}

TEST(MakePlan, RefusesALongNetworkThatDoesNotFitAndSaysWhatWould) {
  const Network network = shuffled(peps_norm(Lattice::kSquare, 12, 60));
  EXPECT_THAT(refusal(network, {.nodes = 5, .memory = 64 * MiB}, {.budget = Seconds(0.5)}),
              AllOf(HasSubstr("GiB"), HasSubstr("5 nodes"), HasSubstr("would fit it")));
  EXPECT_EQ(refusal(network, {.nodes = 5, .memory = 1 * GiB}), "accepted");
}

TEST(MakePlan, ARefusalSpeaksOnlyOfTheOrdersThatWereFound) {
  const Network network = peps_norm(Lattice::kSquare, 12, 20);
  const ClusterProfile few{.nodes = 5, .memory = 64 * MiB};
  EXPECT_THAT(refusal(network, few, {.budget = Seconds(0.1)}),
              AllOf(HasSubstr("found no order that would fit"), HasSubstr("in the best one")));
  EXPECT_THAT(refusal(network, few, {.path = path_in_given_order(network)}),
              HasSubstr("the chosen order does not fit"));
}

TEST(MakePlan, SearchesForTheWholeBudgetBeforeRefusing) {
  const Network network = peps_norm(Lattice::kSquare, 12, 20);
  const Clock::time_point began = Clock::now();
  EXPECT_NE(refusal(network, {.nodes = 5, .memory = 64 * MiB}, {.budget = Seconds(2)}), "accepted");
  EXPECT_GE(Clock::now() - began, Seconds(2));
}

// It would otherwise take the hour.
TEST(MakePlan, GivesUpEarlyOnANetworkThatIsAMillionTimesTooLarge) {
  const Network network = shuffled(patch(60, 66, [](int, int) { return true; }));
  EXPECT_THAT(refusal(network, kCluster, {.budget = Seconds(3600)}), HasSubstr("found no order"));
}

TEST(MakePlan, FitsAStripWhoseWidestTensorsLiveOnlyInsidePhases) {
  const Network network = shuffled(peps_norm(Lattice::kSquare, 7, 30, 3));
  EXPECT_EQ(make_plan(network, {.nodes = 9, .memory = 128 * MiB}, {}).slices, 1);
}

TEST(MakePlan, RefusesANetworkThatNoClusterCouldHold) {
  EXPECT_THAT(refusal(peps_norm(Lattice::kSquare, 30, 30, 8), kCluster), HasSubstr("no cluster"));
}

TEST(MakePlan, ACheckRepeatsTheWorkThatSlicesShare) {
  Network network = circuit(4, 40);
  const std::uint32_t apart = network.inputs.size();
  add_index(network, 2, {apart, apart + 1});
  const ClusterProfile alone;
  Plan plan = make_plan(network, alone, {.sliced = {network.inputs.back()[0]}});
  retime(plan, alone);
  const Seconds once = plan.prediction.time - kJobTime;
  plan.checks = {.runs = {Rounding::kPlain, Rounding::kPerturbed}, .first_runs = 2};
  retime(plan, alone);
  EXPECT_NEAR((plan.prediction.time - kJobTime) / once, 2, 0.01);
}

TEST(MakePlan, NamesTheBadPairOfAPath) {
  Network network;
  add_index(network, 2, {0, 1, 2});
  const auto with = [&](SsaPath path) { return refusal(network, kCluster, {.path = path}); };
  EXPECT_THAT(with({{0, 1}, {1, 3}}), AllOf(HasSubstr("(1, 3)"), HasSubstr("second time")));
  EXPECT_THAT(with({{0, 3}, {1, 2}}), AllOf(HasSubstr("(0, 3)"), HasSubstr("only 0 to 2")));
  EXPECT_THAT(with({{2, 2}, {0, 1}}), AllOf(HasSubstr("(2, 2)"), HasSubstr("itself")));
  EXPECT_THAT(with({{0, 1}}), HasSubstr("joining 3 tensors takes 2"));
  EXPECT_EQ(with({{2, 0}, {3, 1}}), "accepted");
}

TEST(MakePlan, EndsAtTheCeilingASearchThatDeservesHours) {
  const Network network = shuffled(circuit(7, 20));
  const Plan plan =
      make_plan(network, {}, {.objective = Objective::kFlops, .ceiling = Seconds(0.2)});
  EXPECT_EQ(plan.path.size(), network.inputs.size() - 1);
}

TEST(MakePlan, GivesAPlanEvenIfStoppedAtOnce) {
  std::stop_source stop;
  stop.request_stop();
  const Network network = shuffled(circuit(5, 12));
  const Plan plan = make_plan(network, kCluster, {.budget = Seconds(3600)}, stop.get_token());
  EXPECT_EQ(plan.path.size(), network.inputs.size() - 1);
}

}  // namespace
}  // namespace harrow
