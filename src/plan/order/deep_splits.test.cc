#include "plan/order/deep_splits.h"

#include <gtest/gtest.h>

namespace harrow::order {
namespace {

struct Circuit {
  unsigned layers = 0;
  unsigned middle_period = 1;   // Only one in so many of the gates on the middle pair is there.
  bool splits_in_time = false;  // As a projector of rank 2 does.
};

// Of a chain of 16 qubits.
bool is_useless_to_split(const Circuit& circuit) {
  Network whole;
  Indices wires;
  const auto new_index = [](Network& network) {
    network.sizes.push_back(2);
    return static_cast<IndexId>(network.sizes.size() - 1);
  };
  while (wires.size() < 16) whole.inputs.push_back({wires.emplace_back(new_index(whole))});
  for (unsigned layer = 0; layer < circuit.layers; ++layer) {
    for (unsigned left = layer % 2; left + 1 < wires.size(); left += 2) {
      if (left == 7 && layer / 2 % circuit.middle_period != 0) continue;
      const Indices axes{wires[left], new_index(whole), wires[left + 1], new_index(whole)};
      wires[left] = axes[1];
      wires[left + 1] = axes[3];
      whole.inputs.push_back(axes);
    }
  }
  for (const IndexId wire : wires) whole.inputs.push_back({wire});

  Network split{.sizes = whole.sizes};
  for (Indices axes : whole.inputs) {
    if (axes.size() == 1) {
      split.inputs.push_back(axes);
      continue;
    }
    if (circuit.splits_in_time) std::swap(axes[1], axes[2]);
    const IndexId bond = new_index(split);
    split.inputs.push_back({axes[0], axes[1], bond});
    split.inputs.push_back({bond, axes[2], axes[3]});
  }
  const RoughPlan rough = rough_plan(whole, {}, {.objective = Objective::kFlops});
  return no_sweep_gains_by_split(whole, rough.path, split);
}

TEST(DeepSplits, ADeepCircuitGainsNothing) {
  EXPECT_TRUE(is_useless_to_split({.layers = 120}));
}

TEST(DeepSplits, AShallowOneMayGain) {
  EXPECT_FALSE(is_useless_to_split({.layers = 20}));
}

TEST(DeepSplits, SoMayOneWhoseHalvesAreWeaklyCoupled) {
  EXPECT_FALSE(is_useless_to_split({.layers = 120, .middle_period = 10}));
}

TEST(DeepSplits, SoMayOneWhoseGatesNarrowTheState) {
  EXPECT_FALSE(is_useless_to_split({.layers = 120, .splits_in_time = true}));
}

}  // namespace
}  // namespace harrow::order
