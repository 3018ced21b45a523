#include "execute/krylov/clusters.h"

#include <algorithm>
#include <cmath>

namespace harrow::krylov {
namespace {

// First-order theory holds if an error moves a value by this much less than its nearest distance.
constexpr double kMarginOfFirstOrder = 64;
// The projection holds only part of a long block, and so understates its condition number. But
// then a crowd of its Ritz values lies within so many tolerances.
constexpr double kTolerancesOfCrowd = 256;
constexpr std::size_t kLeastCrowd = 4;
// A circle is far wider than the distance between its neighbours.
constexpr double kReachesOfCircle = 16;

struct Cluster {
  std::size_t size = 0;
  double width = 0;     // The largest distance from the value.
  double coupling = 0;  // The norm of its Schur block without the diagonal.
};

Cluster cluster_within(Schur form, Complex value, double reach) {
  Cluster cluster;
  std::vector<std::uint32_t> members;
  for (std::uint32_t place = 0; place < form.values.size(); ++place) {
    const double distance = std::abs(form.values[place] - value);
    if (distance > reach) continue;
    members.push_back(place);
    cluster.width = std::max(cluster.width, distance);
  }
  cluster.size = form.bring_forward(members);
  for (std::size_t column = 0; column < cluster.size; ++column) {
    for (std::size_t row = 0; row < column; ++row)
      cluster.coupling = std::hypot(cluster.coupling, std::abs(form.triangle(row, column)));
  }
  return cluster;
}

// Of the nearest Ritz value: the norm of its left eigenvector, if the right one is the first axis.
double condition_number(Schur form, Complex value, double tie) {
  const auto nearest =
      std::ranges::min_element(form.values, {}, [&](Complex one) { return std::abs(one - value); });
  form.bring_forward({static_cast<std::uint32_t>(nearest - form.values.begin())});
  std::vector<Complex> left{1};
  double norm = 1;
  for (std::size_t column = 1; column < form.values.size() && std::isfinite(norm); ++column) {
    Complex sum;
    for (std::size_t row = 0; row < column; ++row) sum += left[row] * form.triangle(row, column);
    const Complex gap = form.values[0] - form.values[column];
    left.push_back(sum / (std::abs(gap) < tie ? tie : gap));
    norm = std::hypot(norm, std::abs(left.back()));
  }
  return std::isfinite(norm) ? norm : INFINITY;
}

}  // namespace

// The couplings of a Jordan block are at least its circle's radius.
double width_of_cluster(const Schur& projection, Complex value, const Resolution& resolution) {
  const auto width_within = [&](double reach, std::size_t least_size) {
    const Cluster near = cluster_within(projection, value, reach);
    if (near.size < least_size || near.coupling <= std::max(resolution.tie, near.width / 2))
      return 0.0;
    const Cluster whole = cluster_within(projection, value, kReachesOfCircle * reach);
    return std::min(whole.width, whole.coupling);
  };
  const double move = condition_number(projection, value, resolution.tie) * resolution.error;
  return std::max(width_within(kMarginOfFirstOrder * move, 2),
                  width_within(kTolerancesOfCrowd * resolution.tolerance, kLeastCrowd));
}

}  // namespace harrow::krylov
