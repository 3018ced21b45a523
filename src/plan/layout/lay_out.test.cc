#include "plan/layout/lay_out.h"

#include <gmock/gmock.h>

#include <map>

#include "base/error.h"
#include "plan/cost/cost_model.h"
#include "plan/geometry.h"
#include "plan/layout/gang_size.h"
#include "plan/memory_bound.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

using layout::Example;
using testing::HasSubstr;

ClusterProfile cluster(Rank nodes, Bytes memory) {
  return {.nodes = nodes, .memory = memory};
}

LayoutOutcome lay_out(const Example& example, const ClusterProfile& profile,
                      std::optional<Rank> gang_size = {}) {
  return harrow::lay_out(example.network, example.path, example.slicing, profile,
                         {.gang_size = gang_size});
}

// Decoding checks every rule of a program.
Plan checked_plan(const Example& example, const ClusterProfile& profile,
                  std::optional<Rank> gang_size = {}) {
  const LayoutOutcome layout = lay_out(example, profile, gang_size);
  if (!layout.plan) throw Refused("{}", describe(layout.shortfall, profile));
  return decode_plan(encode_plan(*layout.plan));
}

void count_kinds(const Program& program, std::map<std::string, int>& counts) {
  counts["invariant"] += program.invariant_operations > 0;
  counts["blocked result"] += program.values[program.result].blocked();
  for (const Operation& operation : program.operations) {
    const Value& result = program.values[result_of(operation)];
    if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      const bool blocked = !phase->block_modes.empty();
      const Value& input = program.values[phase->input];
      counts["exchange"] += result.piece_modes > 0;
      counts["gather"] += blocked && !result.blocked();
      counts["cut"] += blocked && !input.blocked();
      counts["cut by operand"] +=
          !input.blocked() && !without(phase->block_modes, input.modes).empty();
      counts["split sum"] += !phase->summed_first.empty();
      counts["fused"] += blocked && phase->steps.size() > 1;
    } else {
      counts[std::holds_alternative<Load>(operation.action) ? "blocked load" : "multiply"] +=
          result.blocked();
    }
  }
}

// Each matrix is larger than the vector that it meets, and so absorbs it.
TEST(LayOut, AChainOfMatricesIsNotLoadedAllAtOnce) {
  constexpr std::uint32_t kMatrices = 2000;
  for (const std::uint64_t size : {17, 40, 100, 200}) {
    Example chain;
    chain.network.sizes.assign(kMatrices + 1, size);
    chain.network.inputs.push_back({0});
    for (IndexId i = 0; i < kMatrices; ++i) chain.network.inputs.push_back({i, i + 1});
    chain.network.inputs.push_back({kMatrices});
    chain.path.emplace_back(0, 1);
    for (std::uint32_t i = 2; i < kMatrices + 2; ++i) chain.path.emplace_back(kMatrices + i, i);
    const Plan plan = checked_plan(chain, cluster(1, 64 * MiB));
    EXPECT_LT(plan.program.replicated_elements * sizeof(Complex), 8 * MiB) << size;
  }
}

TEST(LayOut, NoRangeIsLongerThanItsJob) {
  for (std::uint64_t slices = 90; slices <= 110; ++slices) {
    const Example product{
        .network = {.inputs = {{0, 1}, {1, 2}}, .output = {0, 2}, .sizes = {3000, slices, 3000}},
        .path = {{0, 1}},
        .slicing = {{1, padded_size(slices)}}};
    ClusterProfile profile{.nodes = 5, .memory = 2 * GiB, .threads = 4};
    profile.rates.disk_bytes_per_node = 1e7;
    EXPECT_NO_THROW(checked_plan(product, profile)) << slices;
  }
}

TEST(LayOut, RandomTreesGiveValidProgramsOfEveryKind) {
  std::map<std::string, int> counts;
  for (unsigned seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    const Example example = layout::random_example(seed);
    const std::array<std::optional<Rank>, 7> gangs{std::nullopt, 1, 2, 3, 5, 7, 12};
    const Plan plan = checked_plan(example, {.nodes = 12}, gangs[seed % gangs.size()]);
    ASSERT_EQ(count_steps(plan.program, 0, plan.program.operations.size()), example.path.size());
    ASSERT_TRUE(plan.program.operations.back().checkpoint_after);
    count_kinds(plan.program, counts);
  }
  EXPECT_EQ(counts.size(), 10);
  for (const auto& [kind, count] : counts) EXPECT_GE(count, 50) << kind;
}

TEST(LayOut, TheBoundNeverGrowsWithTheGang) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    const Program program = checked_plan(layout::random_example(seed), {}, 5).program;
    for (Rank size = 1; size < 20; ++size) {
      ASSERT_GE(bound_memory(program, size).total(), bound_memory(program, size + 1).total());
    }
  }
}

TEST(LayOut, OnlyLargePrimeFactorsArePadded) {
  EXPECT_EQ(padded_size(1), 1);
  EXPECT_EQ(padded_size(61 * 6), 61 * 6);
  EXPECT_EQ(padded_size(67), 70);
  EXPECT_EQ(padded_size(1'000'003), 1'000'188);
}

TEST(LayOut, ASmallJobGetsOneNode) {
  const Plan plan = checked_plan(layout::strip_example(4, 10, 4), cluster(32, 64 * MiB));
  EXPECT_EQ(plan.gang_size, 1);
  EXPECT_EQ(plan.prediction.bytes_sent, 0);
}

TEST(LayOut, AStripOfEightCapsFitsTwelveNodes) {
  const Plan plan = checked_plan(layout::strip_example(12, 167, 4), cluster(12, 128 * MiB));
  EXPECT_EQ(plan.prediction.width, 26);
  EXPECT_LE(bound_memory(plan.program, 12).total(), gang_allowance(128 * MiB));
}

TEST(LayOut, AStripSendsLittleAndSparesNodes) {
  const ClusterProfile profile = cluster(32, 128 * MiB);
  const Plan plan = checked_plan(layout::strip_example(12, 167, 4), profile);
  EXPECT_LE(plan.prediction.bytes_sent, 200.0 * GiB);
  EXPECT_LE(plan.min_nodes, 16);
  EXPECT_EQ(plan.gang_size, 32);
  const CostModel model(plan.program, profile);
  EXPECT_LT(layout::job_time(model, profile, 31, plan.slices),
            1.15 * layout::job_time(model, profile, 32, plan.slices));
}

TEST(LayOut, CommutingGatesShareAPhase) {
  // In the given order, each layer of the circuit would need an exchange or two.
  constexpr int kLayers = 100;
  const Plan plan = checked_plan(layout::circuit_example(25, kLayers), cluster(32, 64 * MiB));
  EXPECT_LT(plan.prediction.exchanges, kLayers / 3);
}

TEST(LayOut, ALargeGangSendsAStripAboutOnceARow) {
  constexpr int kRows = 30;
  const Plan plan = checked_plan(layout::strip_example(13, kRows, 4), cluster(128, 64 * MiB), 128);
  EXPECT_LE(plan.prediction.bytes_sent, 1.4 * kRows * 4 * GiB);
}

TEST(LayOut, OnCrowdedHostsAStripsExchangesShareTheModesThatChange) {
  ClusterProfile profile = cluster(512, 64 * MiB);
  profile.cores = 2;
  const Plan plan = checked_plan(layout::strip_example(12, 40, 4), profile);
  double blocks = 0, pieces = 0;
  for (const Operation& operation : plan.program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase) continue;
    blocks += volume(phase->block_modes);
    pieces += volume(phase->block_modes) * volume(exchange_shape(plan.program, *phase).cutting);
  }
  EXPECT_EQ(plan.gang_size, 32);
  EXPECT_LT(pieces / blocks, 1.25 * 32);
}

TEST(LayOut, PiecesFitTheHolesThatAFullPoolHas) {
  const Program program =
      checked_plan(layout::circuit_example(26, 100), cluster(37, 64 * MiB)).program;
  const auto piece = [](const Value& value) {
    return volume({value.modes.begin() + value.piece_modes, value.modes.end()});
  };
  for (const Operation& operation : program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase) continue;
    const Value& input = program.values[phase->input];
    if (volume(input.block_modes) * volume(input.modes) < 1 << 26) continue;
    EXPECT_LE(piece(program.values[phase->result]), std::max<std::uint64_t>(piece(input), 1024));
  }
}

TEST(LayOut, MatricesLargerThanANodeAreMultipliedOnAGrid) {
  const Plan plan = checked_plan(layout::chain_example(3, 6000), cluster(64, 64 * MiB));
  std::map<std::string, int> counts;
  count_kinds(plan.program, counts);
  EXPECT_EQ(counts["multiply"], 3);
  EXPECT_LE(plan.min_nodes, 62);
  // SUMMA on 8 x 8 sends each operand 7 times; two more are for changes of layout.
  EXPECT_LE(plan.prediction.bytes_sent, 3 * 17.0 * 6000 * 6000 * sizeof(Complex));
}

TEST(LayOut, AShortfallSaysHowManyNodesWouldFit) {
  const Example example = layout::strip_example(12, 8, 4);
  const ClusterProfile profile = cluster(4, 64 * MiB);
  const LayoutOutcome layout = lay_out(example, profile);
  ASSERT_FALSE(layout.plan);
  ASSERT_TRUE(layout.shortfall.nodes);
  EXPECT_THAT(describe(layout.shortfall, profile), HasSubstr("1 GiB"));
  EXPECT_TRUE(lay_out(example, cluster(*layout.shortfall.nodes, 64 * MiB)).plan);
}

// A norm is widest between a ket and its bra, where only one block at a time has that width.
TEST(LayOut, AnOrderThatIsWiderThanItsGangAndFitsStillDoesAfterTheDeadline) {
  using namespace order::testing;
  const ClusterProfile profile = cluster(8, 64 * MiB);
  for (const Network& network :
       {peps_norm(Lattice::kSquare, 11, 8), peps_norm(Lattice::kCylinder, 10, 8)}) {
    const SsaPath path = path_in_given_order(network);
    EXPECT_GT(std::exp2(cost_of(network, path).width) * sizeof(Complex),
              profile.nodes * gang_allowance(64 * MiB));
    for (const Deadline& deadline : {Deadline(), Deadline(Seconds(), {})})
      EXPECT_TRUE(harrow::lay_out(network, path, {}, profile, {}, deadline).plan);
  }
}

TEST(LayOut, AHopelessOrderIsAShortfall) {
  const LayoutOutcome layout = lay_out(layout::strip_example(60, 70, 4), {});
  EXPECT_FALSE(layout.plan);
  EXPECT_GT(layout.shortfall.tensor_bytes, 0x1p120);
}

TEST(LayOut, ATreeOfAnyDepthNeedsLittleStack) {
  // The vector is the smaller side of each step, so each stem is the operand of the next.
  Example example = layout::chain_example(20'000, 32);
  example.network.sizes.front() = 1;
  EXPECT_EQ(checked_plan(example, {}).path.size(), 20'000);
}

TEST(LayOut, ManySlicesMakeFewRanges) {
  Example example = layout::strip_example(6, 12, 4);
  for (IndexId index = 40; index < 48; ++index) example.slicing.push_back({index, 4});
  const Plan plan = checked_plan(example, cluster(1000, 64 * MiB));
  EXPECT_EQ(plan.slices, 65'536);
  EXPECT_EQ(plan.gang_size, 1);
  EXPECT_LE(plan.ranges(), 4096);
  EXPECT_GE(plan.ranges(), 16);
  EXPECT_GT(plan.program.invariant_operations, 0);
}

}  // namespace
}  // namespace harrow
