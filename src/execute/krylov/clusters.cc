#include "execute/krylov/clusters.h"

#include <algorithm>
#include <cmath>
#include <span>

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

Schur with_nearest_first(Schur form, Complex value) {
  const auto nearest =
      std::ranges::min_element(form.values, {}, [&](Complex one) { return std::abs(one - value); });
  form.bring_forward({static_cast<std::uint32_t>(nearest - form.values.begin())});
  return form;
}

// Solves for a left eigenvector of the first Ritz value that begins with `first`, and gives its
// norm. Each later equation is off by `push`, in the direction that makes the norm grow.
double norm_of_left_vector(const Schur& form, double tie, double first, double push) {
  std::vector<Complex> left{first};
  double norm = first;
  for (std::size_t column = 1; column < form.values.size() && std::isfinite(norm); ++column) {
    Complex sum;
    for (std::size_t row = 0; row < column; ++row) sum += left[row] * form.triangle(row, column);
    sum += push * std::exp(Complex(0, std::arg(sum)));
    const Complex gap = form.values[0] - form.values[column];
    left.push_back(sum / (std::abs(gap) < tie ? tie : gap));
    norm = std::hypot(norm, std::abs(left.back()));
  }
  return std::isfinite(norm) ? norm : INFINITY;
}

// Errors may mix the value with the Ritz values within this distance. `distances` are in order.
double reach_of_errors(const Schur& projection, Complex value, std::span<const double> distances,
                       const Resolution& resolution) {
  const Schur form = with_nearest_first(projection, value);
  const double condition_number = norm_of_left_vector(form, resolution.tie, 1, 0);
  // The value is of another form. If roundings have moved it since, the nearest may be a sound
  // copy.
  const double reach =
      kMarginOfFirstOrder * std::max(condition_number * resolution.error, distances[0]);
  // A start shows only one of several equal blocks, so a member of another looks sound. But then a
  // shake could move one of the other Ritz values onto it.
  const bool is_reached = norm_of_left_vector(form, resolution.tie, 0, resolution.shake) >= 1;
  return is_reached ? std::max(reach, kReachesOfCircle * distances[1]) : reach;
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
  std::vector<double> distances;
  for (const Complex other : projection.values) distances.push_back(std::abs(other - value));
  std::ranges::sort(distances);
  const double reach = reach_of_errors(projection, value, distances, resolution);
  double width = width_within(reach, 2);
  // A block's first-order reach may take in distant values, beside which its coupling looks small.
  for (std::size_t i = 1; width == 0 && i < distances.size() && distances[i] < reach; ++i)
    width = width_within(distances[i], 2);
  return std::max(width, width_within(kTolerancesOfCrowd * resolution.tolerance, kLeastCrowd));
}

}  // namespace harrow::krylov
