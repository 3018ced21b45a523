#include "tensor/guards/trail.h"

#include <gtest/gtest.h>

#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

struct Trailed {
  double marks;
  double size_log2;  // As the next phase takes it.
  std::vector<double> values;
};

// One of 1,024 blocks goes through a rotation. Its entries are `share` of what its magnitude says.
Trailed rotate(ElementType type, double share, std::uint64_t seed) {
  const Mode lane{0, 64}, idle{1, 64}, from{2, 2}, to{3, 2};
  const RunShape shape{.input = {idle, from, lane},
                       .steps = {{{from, to}, {2, 1}, {from}}},
                       .output = {idle, to, lane},
                       .element = type};
  Random random(seed);
  std::vector<Complex> values = random_values(volume(shape.input), random);
  std::fill_n(values.begin(), 128, 0);
  Elements in(type, values), out(type, values.size());
  Elements matrix(type, std::vector<Complex>{0.6, 0.8, -0.8, 0.6});
  Part input = in.normalized(), operand = matrix.normalized(), output{out.at(0)};
  input.magnitude.rms /= share;

  Workers workers(1);
  std::vector<std::byte> workspace(run_cost(shape, 1).workspace_elements * size_of(type));
  const harrow::Run run(shape, 1);
  const RunTrail trail(shape, run, {}, 1, 1024, 1);
  RunTrail::Execution execution(trail, {&input, 1}, {&operand, 1}, workers, 0);
  const TileWeights weights(type, *run.tile_modes(0));
  PassWatch watch{.weights = &weights};
  execution.before_pass(0, watch);
  run.execute({&input, 1}, {&operand, 1}, {&output, 1}, workspace, workers, {}, 0, {}, &watch);
  Trailed found{
      execution.finish({&output, 1}, watch.output.signature(output.magnitude, values.size())),
      norm_log2(output.magnitude, 1) - norm_log2(input.magnitude, 1)};
  const double unit = std::exp2(output.magnitude.exp2 - norm_log2(input.magnitude, 1));
  for (std::size_t i = 0; i < values.size(); ++i)
    found.values.push_back(unit *
                           (is_single(type) ? output.as<float>()[i] : output.as<double>()[i]));
  return found;
}

TEST(Trail, APassAddsAFloorForTheUsualSizeWithNoMeanAndNoneToZeros) {
  for (const double share : {1.0, 0x1p-16}) {
    const Trailed answer = rotate(ElementType::kFloat64, share, 1);
    const Trailed probe = rotate(ElementType::kFloat32, share, 1);
    EXPECT_NEAR(answer.marks, probe.marks, 1e-5);
    double sum = 0, squares = 0;
    for (std::size_t i = 0; i < probe.values.size(); ++i) {
      ASSERT_EQ(probe.values[i] == 0, i < 128);
      sum += probe.values[i] - answer.values[i];
      squares += std::pow(probe.values[i] - answer.values[i], 2);
    }
    const double width = std::sqrt(12 * squares / probe.values.size());
    EXPECT_NEAR(std::log2(width), -22, 1);
    EXPECT_LT(std::abs(sum), 4 * std::sqrt(squares));
  }
}

TEST(Trail, OnlyVoidBlocksMayDifferAndTheyHandOnTheUsualSize) {
  EXPECT_GT(std::abs(rotate(ElementType::kFloat64, 0x1p-10, 1).marks -
                     rotate(ElementType::kFloat32, 0x1p-10, 2).marks),
            kFarthestTrail);
  for (const Trailed& run :
       {rotate(ElementType::kFloat64, 0x1p-53, 1), rotate(ElementType::kFloat32, 0x1p-24, 2)}) {
    EXPECT_EQ(run.marks, 0);
    EXPECT_NEAR(run.size_log2, 0, 1e-3);
  }
}

}  // namespace
}  // namespace harrow::testing
