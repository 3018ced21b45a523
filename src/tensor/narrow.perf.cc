// What narrowing costs on one core, in cache, and its worst error.
#include "tensor/narrow.h"

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <random>
#include <vector>

int main() {
  using namespace harrow;
  constexpr std::size_t kGroups = 512, kRounds = 8000;
  std::vector<std::array<double, kNarrowGroup>> given(kGroups), back(kGroups);
  std::vector<NarrowGroup> groups(kGroups);
  std::mt19937 random(1);
  for (auto& group : given) {
    for (double& number : group) number = std::normal_distribution()(random);
  }
  const auto cost = [&](auto step) {
    const std::clock_t began = std::clock();
    for (std::size_t i = 0; i < kRounds * kGroups; ++i) step(i % kGroups);
    return 1e9 * (std::clock() - began) / CLOCKS_PER_SEC / (kRounds * kGroups * sizeof given[0]);
  };
  const double narrowing = cost([&](std::size_t i) { groups[i] = narrow(given[i], i); });
  const double widening = cost([&](std::size_t i) { widen(groups[i], back[i]); });
  double worst = 0;
  for (std::size_t i = 0; i < kGroups; ++i) {
    const double largest = std::max(std::ranges::max(given[i]), -std::ranges::min(given[i]));
    for (std::size_t j = 0; j < kNarrowGroup; ++j) {
      worst = std::max(worst, std::abs(back[i][j] - given[i][j]) / largest);
    }
  }
  std::printf("narrowing %.3f, widening %.3f CPU s/GB; worst error %.2g of a group's largest\n",
              narrowing, widening, worst);
}
