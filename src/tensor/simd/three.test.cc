#include "tensor/simd/three.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numbers>

#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

constexpr ElementType kComplexTypes[] = {ElementType::kComplex128};

void with_every_instruction_set(const std::function<void()>& check) {
  for (std::int64_t rest = hwy::SupportedTargets(); rest != 0; rest &= rest - 1) {
    SCOPED_TRACE(hwy::TargetName(rest & -rest));
    hwy::SetSupportedTargetsForTest(rest);
    check();
  }
  hwy::SetSupportedTargetsForTest(0);
}

// With all their digits in use, unlike random_values, whose sums are exact.
std::vector<Complex> gaussian_values(std::uint64_t count, Random& random) {
  std::normal_distribution<double> normal;
  std::vector<Complex> values(count);
  for (Complex& value : values) value = {normal(random), normal(random)};
  return values;
}

bool takes_three(ElementType type, std::vector<Complex> matrix, std::size_t terms) {
  const std::size_t columns = matrix.size() / terms;
  matrix.resize(2 * matrix.size(), Complex(NAN, NAN));
  return simd(type).prepare_three(Elements(type, matrix).at(0), columns, terms, 0) != nullptr;
}

// `steps` square matrices, each of which multiplies all the rows.
RunShape rows_times_matrices(ElementType type, std::uint32_t rows, std::uint32_t side, int steps) {
  Modes modes{{0, rows}, {1, side}};
  RunShape shape{.input = modes, .element = type};
  for (int step = 0; step < steps; ++step) {
    const Mode summed = std::exchange(modes[1], {modes[1].id + 1, side});
    shape.steps.push_back(dense_step({summed, modes[1]}, {summed}));
  }
  shape.output = modes;
  return shape;
}

TEST(Three, OnlyWellMixedOperandsTakeThree) {
  Random random(1);
  for (const std::size_t side : {7, 8, 27}) {
    const std::vector<Complex> mixed = gaussian_values(side * side, random);
    std::vector<Complex> nearly_real = mixed, one_column_imaginary = mixed, nearly_diagonal = mixed;
    for (std::size_t i = 0; i < mixed.size(); ++i) {
      nearly_real[i].imag(0.01 * mixed[i].imag());
      if (i / side == 2) one_column_imaginary[i].real(1e-9);
      nearly_diagonal[i] = i / side == i % side ? std::polar(1.0, 0.5) : 0.01 * mixed[i];
    }
    with_every_instruction_set([&] {
      for (const ElementType type : kComplexTypes) {
        EXPECT_TRUE(takes_three(type, mixed, side));
        EXPECT_FALSE(takes_three(type, nearly_real, side));
        EXPECT_FALSE(takes_three(type, one_column_imaginary, side));
        EXPECT_FALSE(takes_three(type, nearly_diagonal, side));
      }
    });
  }
}

// The rows are unit vectors and then i times the same, so only the operand is rounded. The first
// size takes a tile pass, and the second a panel pass.
TEST(Three, AStepAddsNoTraceOfTheConjugate) {
  Random random(1);
  for (const std::uint32_t side : {33, 130}) {
    std::vector<Complex> rows(2 * side * side);
    for (std::uint32_t i = 0; i < 2 * side; ++i) {
      rows[i * side + i % side] = i < side ? Complex(1, 0) : Complex(0, 1);
    }
    const std::vector<Complex> matrix = gaussian_values(side * side, random);
    with_every_instruction_set([&] {
      for (const ElementType type : kComplexTypes) {
        WholeRun run(rows_times_matrices(type, 2 * side, side, 1), {rows, matrix});
        const Part result = run.execute();
        for (std::uint64_t i = 0; i < matrix.size(); ++i) {
          const Precise value = true_value(result, i, type);
          ASSERT_EQ(true_value(result, matrix.size() + i, type), value * Precise(0, 1));
          ASSERT_LE(std::abs(value - Precise(matrix[i])), 0x1p-51 * std::abs(matrix[i]));
        }
      }
    });
  }
}

TEST(Three, ARepeatedDenseGateDoesNotRepeatItsRoundingError) {
  constexpr std::uint32_t kRows = 64, kSide = 8, kSteps = 20000;
  Random random(1);
  std::uniform_real_distribution<double> angle(0, 2 * std::numbers::pi);
  std::vector<Complex> gate;  // A Fourier transform with random phases, which is unitary.
  for (std::uint32_t row = 0; row < kSide; ++row) {
    const double phase = angle(random);
    for (std::uint32_t column = 0; column < kSide; ++column) {
      gate.push_back(
          std::polar(1 / std::sqrt(kSide),
                     phase + 0.3 * column + 2 * std::numbers::pi * row * column / kSide));
    }
  }
  ASSERT_TRUE(takes_three(ElementType::kComplex128, gate, kSide));
  std::vector<std::vector<Complex>> tensors(kSteps + 1, gate);
  tensors[0] = gaussian_values(kRows * kSide, random);

  std::vector<Precise> expected(tensors[0].begin(), tensors[0].begin() + kSide);
  for (std::uint32_t step = 0; step < kSteps; ++step) {
    const std::vector<Precise> before = std::exchange(expected, std::vector<Precise>(kSide));
    for (std::size_t i = 0; i < gate.size(); ++i) {
      expected[i % kSide] += before[i / kSide] * Precise(gate[i]);
    }
  }
  WholeRun run(rows_times_matrices(ElementType::kComplex128, kRows, kSide, kSteps), tensors);
  const Part result = run.execute();
  EXPECT_LT(difference(true_values({&result, 1}, kSide), expected), 7e-14);
}

}  // namespace
}  // namespace harrow::testing
