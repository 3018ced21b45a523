#include "tensor/wide/product.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <boost/multiprecision/cpp_bin_float.hpp>
#include <random>

namespace harrow::wide {
namespace {

using Exact = boost::multiprecision::cpp_bin_float_100;

// Each term's two factors are far apart, by a gauge that spans 2^200.
struct GaugedFactors {
  explicit GaugedFactors(const ProductShape& shape) {
    const std::uint64_t parts = parts_of(shape.element);
    std::mt19937_64 random(shape.inner);
    std::uniform_real_distribution<double> uniform(-1, 1);
    const auto gauge = [&](std::uint64_t term) { return static_cast<int>(term * 67 % 200); };
    for (std::uint64_t i = 0; i < parts * shape.batch * shape.rows * shape.inner; ++i)
      left.push_back(std::ldexp(uniform(random), gauge(i / parts % shape.inner)));
    for (std::uint64_t i = 0; i < parts * shape.batch * shape.inner * shape.columns; ++i)
      right.push_back(std::ldexp(uniform(random), -gauge(i / parts / shape.columns % shape.inner)));
  }

  std::vector<double> left, right;
};

double worst_error(const ProductShape& shape, const GaugedFactors& factors,
                   const std::vector<Number>& result) {
  const std::uint64_t parts = parts_of(shape.element);
  double worst = 0;
  for (std::uint64_t i = 0; i < result.size(); ++i) {
    const std::uint64_t part = i % parts, column = i / parts % shape.columns;
    const std::uint64_t row = i / parts / shape.columns, batch = row / shape.rows;
    Exact sum = 0, moduli = 0;
    for (std::uint64_t k = 0; k < shape.inner * parts; ++k) {
      const std::uint64_t own = k % parts, term = batch * shape.inner + k / parts;
      const Exact product = Exact(factors.left[row * shape.inner * parts + k]) *
                            factors.right[(term * shape.columns + column) * parts + (own ^ part)];
      sum += own == 1 && part == 0 ? Exact(-product) : product;
      moduli += abs(product);
    }
    worst = std::max(worst, double(abs(sum - result[i].high - result[i].low) / moduli));
  }
  return worst;
}

TEST(WideProduct, KeepsThirtyDigitsUnderASteepGaugeAndGivesTheSameBitsOnEveryProcessor) {
  for (const ElementType type : {ElementType::kFloat64, ElementType::kComplex128}) {
    for (ProductShape shape :
         {ProductShape{1, 1, 1, 1}, ProductShape{3, 19, 16, 7}, ProductShape{1, 2, 3000, 1},
          ProductShape{1, 300, 3, 5}, ProductShape{2, 9, 35, 131}}) {
      shape.element = type;
      const GaugedFactors factors(shape);
      const auto multiply = [&] {
        return multiply_doubles(shape, factors.left.data(), factors.right.data());
      };
      const std::vector<Number> best = multiply();
      EXPECT_LT(worst_error(shape, factors, best), 0x1p-102 * shape.inner) << shape.inner;
      for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target | HWY_STATIC_TARGET);
        EXPECT_TRUE(multiply() == best) << hwy::TargetName(target);
      }
      hwy::SetSupportedTargetsForTest(0);
    }
  }
}

}  // namespace
}  // namespace harrow::wide
