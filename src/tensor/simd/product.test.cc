#include "tensor/simd/product.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "tensor/matrix_product.h"
#include "tensor/noise.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

constexpr ElementType kComplex = ElementType::kComplex128;

void expect_like_plain_loops(const ProductShape& shape, double sum_scale, Random& random) {
  const auto [batch, rows, inner, columns, type] = shape;
  SCOPED_TRACE(::testing::Message() << rows << " x " << inner << " x " << columns);
  Elements left(type, random_values(rows * inner, random));
  Elements right(type, random_values(inner * columns, random));
  Elements before(type, random_values(rows * columns, random));
  Elements sum = sum_scale == 0 ? Elements(type, rows * columns) : before;
  const Extent extent = multiply_matrices(
      type, {left.at(0), right.at(0), sum.at(0), rows, inner, columns, 8, 0.25, 2, sum_scale});

  Extent expected_extent;
  for (std::uint64_t i = 0; i < rows * columns; ++i) {
    Complex expected = sum_scale * stored_value(type, before.at(0), i);
    for (std::uint64_t k = 0; k < inner; ++k) {
      expected += 4.0 * stored_value(type, left.at(0), i / columns * inner + k) *
                  stored_value(type, right.at(0), k * columns + i % columns);
    }
    const Complex actual = stored_value(type, sum.at(0), i);
    ASSERT_LT(std::abs(actual - expected), 1e-13 * inner) << i;
    expected_extent.include(Extent::of(actual));
  }
  EXPECT_EQ(extent.largest, expected_extent.largest);
  EXPECT_NEAR(extent.squares / expected_extent.squares, 1, 1e-12);
}

TEST(Product, MatchesPlainLoopsAtEveryEdgeInEveryTypeOnEveryInstructionSet) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    Random random(1);
    for (const ElementType type : kAllTypes) {
      for (std::uint64_t columns = 1; columns <= 70; ++columns) {
        expect_like_plain_loops({1, 1 + random() % 14, 1 + random() % 60, columns, type},
                                columns % 3 * 0.25, random);
      }
      expect_like_plain_loops({1, 7, 193, 300, type}, 0, random);
      expect_like_plain_loops({1, 13, 577, 161, type}, 0.5, random);
      expect_like_plain_loops({1, 2, 1, 30000, type}, 1, random);
      expect_like_plain_loops({1, 5, 1001, 1, type}, 0, random);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

// Each part of each sum is compared with the sizes of the products that go into it.
TEST(Product, ASmallPartBesideALargeOneKeepsItsDigits) {
  constexpr std::uint64_t kSize = 100;
  Random random(1);
  const auto matrix = [&](double real, double imaginary, double diagonal) {
    std::vector<Complex> values = random_values(kSize * kSize, random);
    for (Complex& value : values) value = {real * value.real(), imaginary * value.imag()};
    for (std::uint64_t i = 0; i < kSize; ++i) values[i * kSize + i] += diagonal;
    return values;
  };
  const std::vector<Complex> factors[] = {matrix(1, 1, 0), matrix(1, 1e-9, 0), matrix(1e-9, 1, 0),
                                          matrix(1e-9, 1e-9, 1)};
  std::vector<Complex> sum(kSize * kSize);
  for (const auto& left : factors) {
    for (const auto& right : factors) {
      multiply_matrices(kComplex, {left.data(), right.data(), sum.data(), kSize, kSize, kSize});
      for (std::uint64_t i = 0; i < sum.size(); ++i) {
        Precise expected = 0, sizes = 0;
        for (std::uint64_t k = 0; k < kSize; ++k) {
          const Precise x = left[i / kSize * kSize + k], y = right[k * kSize + i % kSize];
          expected += x * y;
          sizes += Precise(std::abs(x.real() * y.real()) + std::abs(x.imag() * y.imag()),
                           std::abs(x.real() * y.imag()) + std::abs(x.imag() * y.real()));
        }
        ASSERT_LT(std::abs(sum[i].real() - expected.real()), 4e-15 * sizes.real());
        ASSERT_LT(std::abs(sum[i].imag() - expected.imag()), 4e-15 * sizes.imag());
      }
    }
  }
}

// A strip is screened for the first panel of columns, and must be remembered for the later ones.
// Only some rows are nearly real, and only in the second half of their terms. The first is zero.
TEST(Product, AStripTakesTheSameMultiplicationsInEveryPanelOfColumns) {
  constexpr std::uint64_t kRows = 24, kInner = 256, kColumns = 500;
  Random random(1);
  std::vector<Complex> left = random_values(kRows * kInner, random), sum(kRows * kColumns);
  const std::vector<Complex> right = random_values(kInner * kColumns, random);
  for (std::uint64_t i = 6 * kInner; i < 12 * kInner; ++i)
    left[i] = i % kInner < kInner / 2 ? 0 : Complex(left[i].real(), 1e-9 * left[i].imag());
  multiply_matrices(kComplex, {left.data(), right.data(), sum.data(), kRows, kInner, kColumns});

  // A few columns alone fit one panel, and must give the same bits.
  constexpr std::uint64_t kFew = 32;
  std::vector<Complex> alone(kRows * kColumns);
  for (std::uint64_t first = 0; first + kFew <= kColumns; first += kFew) {
    multiply_matrices(kComplex, {.left = left.data(),
                                 .right = &right[first],
                                 .sum = &alone[first],
                                 .rows = kRows,
                                 .inner = kInner,
                                 .columns = kFew,
                                 .row_length = kColumns});
    for (std::uint64_t i = 6 * kColumns + first; i < 12 * kColumns; i += kColumns)
      ASSERT_EQ(sum[i], alone[i]) << i;
  }
}

TEST(Product, ASumTooSmallToSquareIsNoUnderflow) {
  const std::vector<Complex> left(4, 0x1p-300), right(4, 0x1p-300);
  std::vector<Complex> sum(4);
  for (const std::uint64_t columns : {1, 2}) {
    const UnderflowWatch watch;
    const Extent extent =
        multiply_matrices(kComplex, {left.data(), right.data(), sum.data(), 2, 2, columns});
    EXPECT_FALSE(watch.underflowed());
    EXPECT_EQ(extent.largest, 0x1p-599);
  }
}

}  // namespace
}  // namespace harrow::testing
