#include "execute/accuracy/product_bound.h"

#include <gtest/gtest.h>

#include <random>

#include "tensor/simd/product.h"

namespace harrow {
namespace {

TEST(ProductBound, ASoundProductPassesAndOneEntryBeyondTheToleranceDoesNot) {
  std::mt19937_64 random(1);
  for (const ElementType type : {ElementType::kFloat64, ElementType::kComplex128}) {
    for (const double mean : {0.0, 3.0}) {
      const ProductShape shape{1, 70, 500, 90, type};
      const std::size_t parts = is_real(type) ? 1 : 2;
      std::normal_distribution<double> normal(mean);
      std::vector<double> left(parts * 70 * 500), right(parts * 500 * 90), sum(parts * 70 * 90);
      for (double& number : left) number = normal(random);
      for (double& number : right) number = normal(random);
      const double largest =
          multiply_matrices(type, {left.data(), right.data(), sum.data(), 70, 500, 90}).largest;
      const auto bound = [&] {
        return bound_product_error(shape, left.data(), right.data(), sum.data());
      };
      EXPECT_LT(bound(), 1e-12 * largest);
      for (int trial = 0; trial < 20; ++trial) {
        double& number = sum[random() % sum.size()];
        const double sound = std::exchange(number, number + 1e-10 * largest);
        EXPECT_EQ(bound(), INFINITY);
        number = sound;
      }
    }
  }
}

}  // namespace
}  // namespace harrow
