#include "network/shifted_halves.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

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

  constexpr int kDraws = 100'000;
  std::mt19937_64 random;
  std::vector<Wide> errors(matrix.size());
  for (int draw = 0; draw < kDraws; ++draw) {
    const auto [plus, minus] = halves.draw(random, ElementType::kComplex128);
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

// The network cancels on both sides of each gate, so a pair differs from the answer only by a
// product of shifts. Two rows with equal residuals are the worst case, since their shifts can
// cancel.
TEST(ShiftedHalves, APairSeldomHidesWhatGatesDropTogether) {
  constexpr double kResidual = 0x1p-50;
  constexpr int kDraws = 20'000;
  const std::vector<Complex> matrix{1, 1, 1, 1 + kResidual, 1, 1 + kResidual};
  Factors factors{.rank = 1};
  factors.left = {1, 1, 1};
  factors.right = {1, 1};
  const ShiftedHalves halves = ShiftedHalves::of(matrix, factors).value();
  std::mt19937_64 random;
  for (const auto& [element, margin] :
       {std::pair(ElementType::kFloat64, 1024), std::pair(ElementType::kComplex128, 128)}) {
    std::array<int, 5> hidden{};  // By the number of gates.
    for (int draw = 0; draw < kDraws; ++draw) {
      double distance_over_error = 1;
      for (int& count : hidden) {
        const Factors plus = halves.draw(random, element).first;
        distance_over_error *= std::abs(plus.left[1] + plus.left[2] - 2.0 * plus.left[0]) *
                               std::abs(plus.right[1] - plus.right[0]) / (2 * kResidual);
        count += margin * distance_over_error < 1;
      }
    }
    EXPECT_LT(std::ranges::max(hidden), kDraws / 2000) << margin;
  }
}

TEST(ShiftedHalves, ThereAreNoneWhereAShiftCouldUnderflow) {
  const std::vector<Complex> matrix = nearly_low_rank(1e-290);
  EXPECT_FALSE(ShiftedHalves::of(matrix, factor_low_rank(matrix, kRows, 1e-11).value()));
}

}  // namespace
}  // namespace harrow
