#include "plan/samples/lanes.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "tensor/dither.h"
#include "tensor/lanes/lane_machine.h"

namespace harrow {
namespace {

using Values = std::vector<Complex>;

// A state of six legs, each of which meets a matrix in turn. It is too large for one tile.
constexpr std::uint32_t kLegs = 6, kSize = 3, kElements = 729;

std::pair<Network, SsaPath> state_with_matrices(ElementType element) {
  Network network{.inputs = {{}}, .element = element};
  network.sizes.assign(2 * kLegs, kSize);
  SsaPath path;
  for (IndexId leg = 0; leg < kLegs; ++leg) {
    network.inputs.front().push_back(leg);
    network.inputs.push_back({leg, kLegs + leg});
    network.output.push_back(kLegs + leg);
    path.emplace_back(leg == 0 ? 0 : kLegs + leg, 1 + leg);
  }
  return {network, path};
}

Values by_plain_loops(const std::vector<Values>& leaves) {
  Values state = leaves.front();
  for (std::uint32_t leg = 0, stride = kElements / kSize; leg < kLegs; ++leg, stride /= kSize) {
    Values next(kElements);
    for (std::uint32_t place = 0; place < kElements; ++place) {
      const std::uint32_t from = place / stride % kSize;
      for (std::uint32_t to = 0; to < kSize; ++to) {
        next[place + (to - from) * stride] += state[place] * leaves[1 + leg][from * kSize + to];
      }
    }
    state = next;
  }
  return state;
}

void expect_each_lane_right(ElementType element, Role role) {
  const auto [network, path] = state_with_matrices(element);
  const LaneProgram program = compile_lanes(network, path, {}, GiB).value().program;
  ASSERT_LT(program.passes.size(), path.size());
  LaneMachine machine(program);
  std::mt19937 random(0);
  std::uniform_real_distribution<double> draw(-1, 1);
  std::vector<Values> due;
  for (std::uint32_t lane = 0; lane < machine.lanes(); ++lane) {
    std::vector<Values> leaves;
    for (std::size_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
      Values values(count_elements(network, network.inputs[leaf]));
      for (Complex& value : values) value = {draw(random), is_real(element) ? 0 : draw(random)};
      leaves.push_back(values);
      for (Complex& value : values) value *= std::exp2(100 * lane);
      machine.put(program.leaves[leaf], lane, 0, values);
    }
    due.push_back(by_plain_loops(leaves));
  }
  for (const LaneTensor leaf : program.leaves) machine.level(leaf);
  const DitherScope scope(Dither{role});
  machine.run();

  const LaneTensor output = program.outputs.front();
  std::vector<double> found(output.rows);
  for (std::uint32_t lane = 0; lane < machine.lanes(); ++lane) {
    const double scale = std::exp2(machine.get(output, lane, found) - 100.0 * lane * (1 + kLegs));
    for (std::uint32_t i = 0; i < kElements; ++i) {
      const Complex value = is_real(element) ? found[i] : Complex(found[2 * i], found[2 * i + 1]);
      ASSERT_LT(std::abs(scale * value - due[lane][i]), 1e-13);
    }
  }
}

TEST(Lanes, EachHasItsOwnValueAndExponentOnEveryInstructionSet) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target | HWY_STATIC_TARGET);
    for (const ElementType element : {ElementType::kFloat64, ElementType::kComplex128}) {
      expect_each_lane_right(element, Role::kAnswer);
      expect_each_lane_right(element, Role::kDoubleCheck);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace harrow
