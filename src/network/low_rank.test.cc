#include "network/low_rank.h"

#include <gtest/gtest.h>

#include <random>

namespace harrow {
namespace {

using Matrix = std::vector<Complex>;

constexpr double kRounding = 0x1p-49;
constexpr Complex kI{0, 1};

Matrix product(const Matrix& left, const Matrix& right, std::size_t inner) {
  const std::size_t columns = right.size() / inner;
  Matrix result(left.size() / inner * columns);
  for (std::size_t place = 0; place < result.size(); ++place) {
    for (std::size_t k = 0; k < inner; ++k) {
      result[place] += left[place / columns * inner + k] * right[k * columns + place % columns];
    }
  }
  return result;
}

Matrix random_matrix(std::size_t elements, std::mt19937& random) {
  std::normal_distribution<double> normal;
  Matrix matrix(elements);
  for (Complex& entry : matrix) entry = {normal(random), normal(random)};
  return matrix;
}

TEST(LowRank, GatesInTheirOwnBasisFactorExactly) {
  const Matrix controlled_phase{1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, std::exp(0.3 * kI)};
  const Matrix controlled_y{1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, -kI, kI, 0};
  const Matrix y_controlled{1, 0, 0, 0, 0, 0, 0, -kI, 0, 0, 0, kI, 1, 0, 0, 0};
  for (const Matrix& gate : {controlled_phase, controlled_y, y_controlled}) {
    const std::optional<Factors> factors = factor_low_rank(gate, 4, 0);
    ASSERT_TRUE(factors);
    EXPECT_EQ(factors->rank, 2);
    EXPECT_EQ(factors->change, 0);
    EXPECT_EQ(product(factors->left, factors->right, 2), gate);
  }
}

TEST(LowRank, ARoundedProductFactorsOnlyIfAChangeIsAllowed) {
  std::mt19937 random(1);
  int factored = 0;
  for (int trial = 0; trial < 100; ++trial) {
    const Matrix matrix = product(random_matrix(6 * 3, random), random_matrix(3 * 9, random), 3);
    EXPECT_FALSE(factor_low_rank(matrix, 6, 0));
    const std::optional<Factors> factors = factor_low_rank(matrix, 6, kRounding);
    if (!factors) continue;
    ++factored;
    EXPECT_GT(factors->change, 0);
    const Matrix again = product(factors->left, factors->right, 3);
    for (std::size_t i = 0; i < matrix.size(); ++i) {
      EXPECT_LT(std::abs(again[i] - matrix[i]), 1e-13 * std::abs(matrix[i]));
    }
  }
  EXPECT_GT(factored, 80);
}

TEST(LowRank, NoEntryIsTooSmallToCount) {
  for (double tiny : {1e-20, 1e-200, 5e-324}) {
    EXPECT_FALSE(factor_low_rank(Matrix{1, 0, 0, tiny}, 2, kRounding));
    EXPECT_FALSE(factor_low_rank(Matrix{1e300, tiny, tiny, tiny}, 2, kRounding));
  }
  EXPECT_FALSE(factor_low_rank(Matrix{1, 1, 1, 1 + 1e-14}, 2, kRounding));
  EXPECT_FALSE(factor_low_rank(Matrix(4), 2, kRounding));
}

TEST(LowRank, ATermThatAnEntryHasRoundedAwayMakesTheSplitInexact) {
  const Matrix matrix{4, 4, 0, 0, 1, 0, 2, 0, 1, 1, 1e-25, 0, 0, 0, 0, 0};
  EXPECT_FALSE(factor_low_rank(matrix, 4, 0));
  EXPECT_GT(factor_low_rank(matrix, 4, kRounding).value().change, 0);
}

TEST(LowRank, AZeroIsNeverLeftToCancellation) {
  const Matrix matrix = product({2, 0, 0, 2, 1, 1, 1, -1}, {1, 1, 1, 2, -1, 1, 0.5, 0}, 2);
  EXPECT_FALSE(factor_low_rank(matrix, 4, kRounding));
}

}  // namespace
}  // namespace harrow
