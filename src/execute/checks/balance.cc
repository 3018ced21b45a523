#include "execute/checks/balance.h"

#include <algorithm>

#include "execute/checks/small_tensor.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

double distance_from_white(const Density& density) {
  double distance = 0;
  for (std::size_t i = 0; i < density.values.size(); ++i) {
    const double white = i % (density.size + 1) == 0;
    distance = std::max(distance, largest_part(density.values[i] * double(density.size) - white));
  }
  return distance;
}

}  // namespace

Balance balance(std::vector<Complex> tensor, std::span<const Axis> axes, double multiply_adds) {
  Balance result;
  std::vector<std::vector<Complex>> applied;
  for (Axis axis : axes) applied.push_back(Density::white(axis.size).values);

  double distance = 1;
  for (int round = 0;
       round < kMostBalancingRounds && distance > kBalanced && result.multiply_adds < multiply_adds;
       ++round) {
    distance = 0;
    for (std::size_t i = 0; i < axes.size(); ++i) {
      const Density density = Density::on_axis(tensor, tensor, axes[i]);
      const std::optional<Gauge> gauge = whitening(density);
      if (!gauge) return result;
      apply_matrix(gauge->near, axes[i], tensor);
      apply_matrix(gauge->near, {axes[i].size, 1}, applied[i]);
      distance = std::max(distance, distance_from_white(density));
      result.multiply_adds +=
          2 * (tensor.size() + density.values.size()) * density.size + kWorkOfHandling / 2;
    }
  }
  for (std::size_t i = 0; i < axes.size(); ++i) {
    result.metrics.push_back(
        Density::on_axis(applied[i], applied[i], {axes[i].size, axes[i].size}));
  }
  return result;
}

}  // namespace harrow
