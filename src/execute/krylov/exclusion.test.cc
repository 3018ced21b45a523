#include "execute/krylov/exclusion.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <random>
#include <vector>

namespace harrow::krylov {
namespace {

double least_on_circle(const std::vector<Complex>& roots, double radius) {
  constexpr int kPoints = 20'000;
  double least = INFINITY;
  for (int i = 0; i < kPoints; ++i) {
    const Complex point = std::polar(radius, 2 * std::numbers::pi * i / kPoints);
    double sum = 0;
    for (const Complex root : roots) sum += std::log(std::norm(point - root)) / 2;
    least = std::min(least, sum);
  }
  return least;
}

TEST(Exclusion, FindsTheLeastValueWhereverItIsOnTheCircle) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> uniform;
  for (int count = 1; count < 200; count += 9) {
    std::vector<Complex> roots(count);
    for (Complex& root : roots) root = std::polar(2.97 * uniform(random), 7 * uniform(random));
    const double least = least_on_circle(roots, 3);
    EXPECT_FALSE(is_large_outside(roots, 3, least + 1e-6)) << count;
    EXPECT_TRUE(is_large_outside(roots, 3, least - 0.1)) << count;
  }
}

TEST(Exclusion, SeesARootThatAllButTouchesTheCircle) {
  const std::vector<Complex> roots{{0, 1 - 1e-12}, {0, -1 + 2e-12}};
  EXPECT_FALSE(is_large_outside(roots, 1, std::log(3e-12)));
  EXPECT_TRUE(is_large_outside(roots, 1, std::log(1e-12)));
}

TEST(Exclusion, ShowsNothingBeyondARootThatIsOutside) {
  EXPECT_FALSE(is_large_outside(std::vector<Complex>{0.1, 5}, 1, -100));
}

}  // namespace
}  // namespace harrow::krylov
