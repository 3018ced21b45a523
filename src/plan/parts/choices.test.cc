#include "plan/parts/choices.h"

#include <gmock/gmock.h>

#include <regex>

#include "base/error.h"
#include "plan/geometry.h"
#include "plan/layout/lay_out.h"
#include "plan/memory_bound.h"
#include "plan/testing/examples.h"
#include "plan/testing/networks.h"

namespace harrow {
namespace {

using order::testing::Lattice;
using order::testing::peps_norm;
using order::testing::shuffled;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Bytes kBoundary = 16 * (Bytes{1} << 28);  // Between two rows of 14 sites.

// Sixteen nodes that hold so many boundaries.
ClusterProfile holding(double boundaries) {
  return {.nodes = 16, .memory = static_cast<Bytes>(boundaries * kBoundary / 16)};
}

Plan checked_plan(const Network& network, const ClusterProfile& profile, PlanOptions options = {}) {
  options.budget = Seconds(0.3);
  return decode_plan(encode_plan(make_plan(network, profile, options)));
}

TEST(Parts, FitALatticeIntoAFewBoundariesAtNoCostInFlops) {
  for (const auto& [lattice, boundaries] :
       {std::pair(Lattice::kSquare, 3.0), std::pair(Lattice::kCylinder, 3.8)}) {
    const Network network = shuffled(peps_norm(lattice, 14, 40));
    const Plan roomy = checked_plan(network, holding(100));
    const Plan tight = checked_plan(network, holding(boundaries));
    EXPECT_FALSE(has_parts(roomy.program));
    EXPECT_TRUE(has_parts(tight.program));
    EXPECT_EQ(tight.slices, 1u);
    EXPECT_LT(tight.prediction.flops, 1.15 * roomy.prediction.flops);
    EXPECT_LE(bound_memory(tight.program, tight.min_nodes).total(), holding(boundaries).memory);
    EXPECT_EQ(tight.prediction.memory_warning, "");
  }
}

TEST(Parts, AreNotUsedBesideNodesThatCannotRunThem) {
  const Network network = peps_norm(Lattice::kSquare, 14, 40);
  EXPECT_THROW(checked_plan(network, holding(3), {.may_use_parts = false}), Refused);
}

TEST(Parts, APlanThatMemoryMakesFarDearerNamesNodesThatAvoidIt) {
  const Network network = peps_norm(Lattice::kSquare, 12, 14);
  ClusterProfile profile{.nodes = 2, .memory = 64 * MiB};
  const Plan dear = checked_plan(network, profile);
  std::smatch advice;
  ASSERT_TRUE(std::regex_search(dear.prediction.memory_warning, advice,
                                std::regex("times the flops; (\\d+) such nodes would avoid")))
      << dear.prediction.memory_warning;
  profile.nodes = std::stoi(advice[1]);
  const Plan advised = checked_plan(network, profile);
  EXPECT_EQ(advised.prediction.memory_warning, "");
  EXPECT_LT(10 * advised.prediction.flops, dear.prediction.flops);
}

TEST(Parts, APlanInSectorsWarnsJustIfItsSlicesAreFarDearer) {
  const layout::Example lattice = layout::strip_example(10, 11, 4);
  PlanOptions options{.path = rough_plan(lattice.network, {}, {}).path,
                      .insists_on_symmetry = true};
  Symmetry& parity = options.symmetry.emplace();
  parity.charges.group.orders = {2};
  parity.charges.bases = {{0, 0, 1, 1}};
  for (const Indices& axes : lattice.network.inputs) {
    TensorCharges& tensor = parity.tensors.emplace_back();
    for (const IndexId index : axes) tensor.axes.emplace_back(index, 0);
  }
  int warned = 0;
  for (Bytes memory = 20 * MiB; memory < 60 * MiB; memory += 4 * MiB) try {
      const Plan plan = checked_plan(lattice.network, {.memory = memory}, options);
      if (plan.program.sector_phases.empty()) continue;
      const Prediction& predicted = plan.prediction;
      const bool warns = predicted.memory_warning.ends_with("such nodes would avoid that");
      EXPECT_EQ(warns, predicted.flops > 10 * predicted.unsliced_flops) << memory;
      warned += warns;
    } catch (const Refused&) {
      continue;  // Slices in sectors have a limit.
    }
  EXPECT_GT(warned, 0);
}

TEST(Parts, SlicesThatTheUserAskedForBringNoWarning) {
  const Plan plan =
      checked_plan(peps_norm(Lattice::kSquare, 6, 40), holding(1), {.min_slices = 4096});
  EXPECT_GT(plan.prediction.flops, 10 * plan.prediction.unsliced_flops);
  EXPECT_EQ(plan.prediction.memory_warning, "");
}

class CheckOfParts : public testing::Test {
 protected:
  template <typename Action>
  std::vector<Action*> all() {
    std::vector<Action*> found;
    for (Operation& operation : plan_.program.operations) {
      if (auto* action = std::get_if<Action>(&operation.action)) found.push_back(action);
    }
    return found;
  }

  void expect_refused(const std::string& rule) const {
    EXPECT_THAT([&] { decode_plan(encode_plan(plan_)); }, ThrowsMessage<Corrupt>(HasSubstr(rule)));
  }

  static Plan cylinder() {
    const Network network = peps_norm(Lattice::kCylinder, 8, 4);
    const SsaPath path = order::testing::path_in_given_order(network);
    const layout::ModeTree tree(network, path, layout::ModeTable(network, {}));
    const auto found = parts::find_stretches(tree, {.gang = 0x1p18, .node = 0x1p18}, 2);
    return lay_out(network, path, {}, {}, {}, {}, found.value().all).plan.value();
  }

  Plan plan_ = decode_plan(encode_plan(cylinder()));
};

TEST_F(CheckOfParts, RefusesPartsInAnotherOrder) {
  std::ranges::reverse(all<Join>().back()->parts);
  expect_refused("in another's place");
}

TEST_F(CheckOfParts, RefusesAPartThatIsMissing) {
  all<Join>().back()->parts.pop_back();
  expect_refused("too few parts");
}

TEST_F(CheckOfParts, RefusesAnyOperandThatIsTakenAtOtherDigits) {
  for (Take* take : all<Take>()) {
    take->part ^= 1;
    EXPECT_THROW(decode_plan(encode_plan(plan_)), Corrupt);
    take->part ^= 1;
  }
}

TEST_F(CheckOfParts, RefusesAPartThatTakesOtherSteps) {
  const ValueId last = all<Join>().front()->parts.back();
  for (Phase* phase : all<Phase>()) {
    if (phase->result == last) phase->steps.back().summed.pop_back();
  }
  expect_refused("different steps");
}

}  // namespace
}  // namespace harrow
