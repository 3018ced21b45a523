#include "network/shifted_halves.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace harrow {
namespace {

using Wide = std::complex<long double>;
constexpr std::size_t kRows = 6, kColumns = 9, kRank = 2;

// Of low rank but for a change of about 1e-13, which long doubles resolve well.
std::vector<Complex> nearly_low_rank(double scale) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> uniform(1, 2);
  const auto draw = [&] { return Complex(uniform(random), uniform(random) - 1); };
  std::vector<Complex> matrix(kRows * kColumns), right(kColumns);
  for (std::size_t k = 0; k < kRank; ++k) {
    std::ranges::generate(right, draw);
    for (std::size_t row = 0; row < kRows; ++row) {
      const Complex left = scale * draw();
      for (std::size_t j = 0; j < kColumns; ++j) matrix[row * kColumns + j] += left * right[j];
    }
  }
  for (Complex& entry : matrix) entry *= 1 + 1e-13 * (uniform(random) - 1.5);
  return matrix;
}

Wide product_at(const Factors& factors, std::size_t place) {
  Wide sum;
  for (std::size_t k = 0; k < kRank; ++k) {
    sum += Wide(factors.left[place / kColumns * kRank + k]) *
           Wide(factors.right[k * kColumns + place % kColumns]);
  }
  return sum;
}

TEST(ShiftedHalves, TheirProductIsOnAverageTheMatrixAndNotTheSplit) {
  const std::vector<Complex> matrix = nearly_low_rank(1);
  const Factors factors = factor_low_rank(matrix, kRows, 1e-11).value();
  ASSERT_EQ(factors.rank, kRank);
  const ShiftedHalves halves = ShiftedHalves::of(matrix, factors).value();

  constexpr int kDraws = 20'000;
  std::mt19937_64 random;
  std::vector<Wide> errors(matrix.size());
  for (int draw = 0; draw < kDraws; ++draw) {
    const auto [plus, minus] = halves.draw(random);
    for (std::size_t place = 0; place < matrix.size(); ++place) {
      errors[place] +=
          (product_at(plus, place) + product_at(minus, place)) / 2.0L - Wide(matrix[place]);
    }
  }
  long double dropped = 0, left = 0;
  for (std::size_t place = 0; place < matrix.size(); ++place) {
    dropped += std::abs(product_at(factors, place) - Wide(matrix[place]));
    left += std::abs(errors[place]) / kDraws;
  }
  EXPECT_LT(left, 0.05 * dropped);
}

TEST(ShiftedHalves, ThereAreNoneWhereAShiftCouldUnderflow) {
  const std::vector<Complex> matrix = nearly_low_rank(1e-290);
  EXPECT_FALSE(ShiftedHalves::of(matrix, factor_low_rank(matrix, kRows, 1e-11).value()));
}

}  // namespace
}  // namespace harrow
