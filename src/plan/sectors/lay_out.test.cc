#include "plan/sectors/lay_out.h"

#include <gtest/gtest.h>

#include "plan/cost/cost_model.h"
#include "plan/liveness.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

PlanOptions with_parity(const layout::Example& lattice) {
  PlanOptions options;
  options.path = rough_plan(lattice.network, {}, {}).path;
  Symmetry& parity = options.symmetry.emplace();
  parity.charges.group.orders = {2};
  parity.charges.bases = {{0, 0, 1, 1}};
  for (const Indices& axes : lattice.network.inputs) {
    TensorCharges& tensor = parity.tensors.emplace_back();
    for (const IndexId index : axes) tensor.axes.emplace_back(index, 0);
  }
  return options;
}

std::optional<SectorPlan> lay_out_in(Bytes memory, Seconds processor_time,
                                     const Deadline& deadline = {}) {
  const layout::Example lattice = layout::strip_example(10, 10, 4);
  return lay_out_in_sectors(lattice.network, lattice.path, {.memory = memory}, with_parity(lattice),
                            deadline, processor_time);
}

// A norm's mirror is planned so, and then compared with a dense plan.
TEST(LayOutInSectors, APlanThatInsistsOnThemIsPredictedForTheWholeOfABusyCluster) {
  const layout::Example lattice = layout::strip_example(12, 30, 4);
  const ClusterProfile cluster{.nodes = 512, .memory = 64 * MiB, .cores = 32};
  PlanOptions options = with_parity(lattice);
  options.share = 1.0 / 16;
  options.insists_on_symmetry = true;
  const Plan plan = make_plan(lattice.network, cluster, options);
  ASSERT_FALSE(plan.program.sector_phases.empty());
  EXPECT_LT(plan.prediction.time, plan.prediction.work / 4);
}

TEST(LayOutInSectors, TheCostModelSendsNoPadding) {
  const layout::Example lattice = layout::strip_example(12, 30, 4);
  const ClusterProfile cluster{.nodes = 64, .memory = 64 * MiB};
  PlanOptions options = with_parity(lattice);
  options.symmetry->charges.bases = {{0, 0, 0, 1}};
  options.insists_on_symmetry = true;
  options.gang_size = 64;
  const Plan plan = make_plan(lattice.network, cluster, options);
  const ProgramCost cost =
      CostModel(plan.program, cluster).program(GangRates(cluster, plan.program.element, 64));
  double with_padding = 0;
  for (const Operation& operation : plan.program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase) continue;
    const Value& result = plan.program.values[phase->result];
    with_padding += share_sent(phase->block_modes, result.block_modes, 64) *
                    whole_elements(result) * sizeof(Complex);
  }
  EXPECT_LT(cost.slice.bytes_sent, 0.98 * with_padding);
  EXPECT_DOUBLE_EQ(cost.slice.bytes_sent, plan.prediction.bytes_sent);
}

// With 256 blocks, a gang of 30 waits for those that have nine, while the mean is 8.5.
TEST(LayOutInSectors, ABusyClusterOfSeparateHostsGetsBlocksThatAnyGangCanShare) {
  const layout::Example lattice = layout::strip_example(14, 20, 4);
  ClusterProfile cluster{.nodes = 96, .memory = 512 * MiB, .threads = 2};
  cluster.rates.network_bytes_per_node = 2e8;
  PlanOptions options = with_parity(lattice);
  options.share = 1.0 / 16;
  options.insists_on_symmetry = true;
  const Plan plan = make_plan(lattice.network, cluster, options);
  std::uint64_t blocks = 0;
  for (const Value& value : plan.program.values)
    blocks = std::max(blocks, volume(value.block_modes));
  EXPECT_GE(blocks, 16 * plan.min_nodes);
}

TEST(LayOutInSectors, AfterTheDeadlineItSlicesNoFurtherButStillPlansWhatFits) {
  const Seconds passed(0);
  int sliced = 0;
  for (Bytes memory = 20 * MiB; memory < 80 * MiB; memory += 2 * MiB) {
    const auto in_time = lay_out_in(memory, Seconds(INFINITY)), late = lay_out_in(memory, passed);
    // As after a pause, which passes the clock's deadline but takes no processor time.
    const auto paused = lay_out_in(memory, Seconds(INFINITY), {passed, {}});
    EXPECT_EQ(paused.has_value(), in_time.has_value());
    sliced += in_time && in_time->plan.slices > 1;
    EXPECT_EQ(late.has_value(), in_time && in_time->plan.slices == 1) << format_bytes(memory);
  }
  EXPECT_GT(sliced, 0);
  EXPECT_TRUE(lay_out_in(256 * MiB, passed));
}

// Three parities allow an eighth of the states, so five bonds of 8 make only 4,096 rows.
TEST(LayOutInSectors, TilesTakeMoreLegsIfTheChargesAllowFewOfTheirStates) {
  const layout::Example lattice = layout::strip_example(8, 30, 8);
  PlanOptions options{.path = lattice.path};
  Symmetry& parities = options.symmetry.emplace();
  parities.charges.group.orders = {2, 2, 2};
  Basis& basis = parities.charges.bases.emplace_back();
  for (Charge value = 0; value < 8; ++value)
    basis.push_back((value & 1) | (value & 2) << 15 | (value & 4) << 30);
  for (const Indices& axes : lattice.network.inputs) {
    TensorCharges& tensor = parities.tensors.emplace_back();
    for (const IndexId index : axes) tensor.axes.emplace_back(index, 0);
  }
  const auto laid_out =
      lay_out_in_sectors(lattice.network, lattice.path, {}, options, {}, Seconds(INFINITY));
  ASSERT_TRUE(laid_out);
  std::size_t steps = 0, passes = 0;
  for (const auto& [result, phase] : laid_out->plan.program.sector_phases) {
    passes += phase.shape.passes.size();
    for (const SectorPassShape& pass : phase.shape.passes) steps += pass.steps.size();
  }
  EXPECT_GT(1.0 * steps / passes, 3.5);
}

}  // namespace
}  // namespace harrow
