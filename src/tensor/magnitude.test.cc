#include "tensor/magnitude.h"

#include <gtest/gtest.h>

#include <cfloat>

#include "tensor/scaling.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

constexpr ElementType kType = ElementType::kComplex128;

Part normalized(std::span<Complex> values) {
  const std::span bytes = std::as_writable_bytes(values);
  return {bytes.data(), normalize(kType, bytes)};
}

// Adds scalars, each given as a value and an exponent.
class Sum {
 public:
  void add(Complex value, std::int64_t exp2 = 0) {
    Part term = normalized({&value, 1});
    term.magnitude.exp2 += exp2;
    add_to(kType, part_, term, 1);
  }

  Precise value() const { return true_value(part_, 0); }
  double error() const { return relative_error(part_.magnitude); }

 private:
  Complex value_ = 0;
  Part part_ = normalized({&value_, 1});
};

TEST(Magnitude, NormalizingIsExactAtBothEndsOfTheDoubles) {
  for (const double value : {DBL_TRUE_MIN, 3 * DBL_TRUE_MIN, DBL_MIN, 1.0, 0.3, DBL_MAX}) {
    std::vector<Complex> values{{0, -value}, 0};
    const Part part = normalized(values);
    EXPECT_EQ(true_value(part, 0), Precise(0, -value));
    EXPECT_GE(part.magnitude.largest, 1);
    EXPECT_LT(part.magnitude.largest, 2);
    EXPECT_EQ(relative_error(part.magnitude), 0);
  }
}

TEST(Magnitude, AZeroTermIsHarmlessWhateverItsExponent) {
  Sum sum;
  sum.add(0, 9000);
  EXPECT_EQ(sum.error(), 0);
  sum.add(3, -5000);
  sum.add(0, 9000);
  EXPECT_EQ(sum.value(), std::ldexp(3.0L, -5000));
  EXPECT_LT(sum.error(), 1e-15);
}

TEST(Magnitude, UnifyingKeepsTheValuesOfParts) {
  Random random(1);
  std::vector<Complex> values = random_values(12, random);
  std::fill_n(values.begin(), 4, 0);
  std::vector<Part> parts;
  for (const std::int64_t exp2 : {7000, -3000, -3040}) {
    const std::span own(&values[4 * parts.size()], 4);
    parts.push_back(normalized(own));
    parts.back().magnitude.exp2 += exp2;
  }
  const std::vector<Precise> expected = true_values(parts, 12);
  const Part whole{parts[0].data, unify(kType, parts, 4)};
  EXPECT_EQ(true_values({&whole, 1}, 12), expected);
}

TEST(Magnitude, SumsAndUnifyingWorkInEveryType) {
  for (const ElementType type : kAllTypes) {
    Elements first(type, {1, -3}), second(type, {0.5, 0.25});
    std::vector<Part> parts{first.normalized(), second.normalized()};
    parts[1].magnitude.exp2 += 10;
    add_to(type, parts[0], parts[1], 2);
    parts[0].magnitude = parts[1].magnitude = unify(type, parts, 2);
    EXPECT_EQ(true_values(parts, 4, type), (std::vector<Precise>{513, 253, 512, 256}));
  }
}

TEST(Magnitude, SlicesThatCancelAreNoticed) {
  for (const double large : {1e8, 1e20, 1e300}) {
    Sum sum;
    for (const double term : {large, 0.3, -large}) sum.add(term);
    EXPECT_GE(sum.error(), std::min(difference({sum.value()}, {0.3}), 1.0)) << large;
    EXPECT_GT(sum.error(), 1e-10) << large;
  }
}

TEST(Magnitude, ManySlicesOfRandomSignRaiseNoAlarm) {
  Random random(1);
  Sum sum;
  Precise expected = 0;
  for (const Complex value : random_values(65536, random)) {
    const int exp2 = 4000 + random() % 8;
    const Complex term = random() % 4 == 0 ? 0 : value;
    sum.add(term, exp2);
    expected += Precise(term) * std::ldexp(1.0L, exp2);
  }
  EXPECT_LT(difference({sum.value()}, {expected}), sum.error());
  EXPECT_LT(sum.error(), 1e-12);
}

TEST(Magnitude, AnUnderflowInOnePartOfARunsOutputIsNotedInAll) {
  Complex large(0x1p500), small(0x1.8p-600);
  const Magnitude shared{.largest = 0x1p500, .rms = 0x1p500};
  std::array parts{Part{reinterpret_cast<std::byte*>(&large), shared},
                   Part{reinterpret_cast<std::byte*>(&small), shared}};
  keep_in_range(kType, parts, 1);
  EXPECT_TRUE(std::isfinite(parts[0].magnitude.lost_log2));
  EXPECT_EQ(parts[0].magnitude, parts[1].magnitude);
}

}  // namespace
}  // namespace harrow::testing
