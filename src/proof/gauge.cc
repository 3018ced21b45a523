#include "proof/gauge.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <random>

#include "base/confinement.h"
#include "base/hang_detection/tick.h"
#include "network/norms/small_tensor.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

static_assert(std::numeric_limits<long double>::digits >= 64);

using Vectors = std::vector<std::vector<double>>;

template <class Number>
void scale_axis(std::vector<Number>& entries, std::size_t stride,
                const std::vector<Number>& factors) {
  for (Number* next = entries.data(); next != entries.data() + entries.size();) {
    for (const Number factor : factors) {
      for (std::size_t i = 0; i < stride; ++i) *next++ *= factor;
    }
  }
}

// The entries in which each leg has equal values in both layers, at any scale.
std::optional<std::vector<double>> diagonal_of(const Network& given, LeafReader& leaves,
                                               const norms::Recipe& recipe, Bytes memory) {
  norms::SiteEntries entries(given, leaves, recipe.site.value(), recipe.legs, memory);
  std::vector<std::int64_t> sizes, places(recipe.legs.size());
  for (const norms::Leg& leg : recipe.legs) sizes.push_back(given.sizes[leg.index]);
  std::vector<double> diagonal;
  norms::Odometer values(sizes);
  do {
    for (std::size_t axis = 0; axis < sizes.size(); ++axis)
      places[axis] = diagonal_place(values[axis], sizes[axis]);
    const std::optional<norms::Ball> entry = entries.part(norms::Part::kReal, places);
    if (!entry) return std::nullopt;
    diagonal.push_back(entry->rounded_at_random(0.5));
  } while (values.advance());
  return ScaledLeaf(std::move(diagonal)).entries;
}

// Belief propagation on the diagonals, which are not negative. It gives each leg's message from its
// second end, and that from its first.
std::array<Vectors, 2> propagate(const PositiveSites& sites, const Vectors& diagonals) {
  const Network& graph = sites.graph();
  Vectors ones;
  for (IndexId leg = 0; leg < graph.sizes.size(); ++leg)
    ones.emplace_back(sites.ket_size(leg), 1.0);
  std::array messages{ones, ones};
  for (int sweep = 0; sweep < kSweepsOfMessages; ++sweep) {
    heed_confinement();
    for (std::size_t turn = 0; turn < diagonals.size(); ++turn) {
      hang_detection::tick();
      const TensorId site = sweep % 2 == 0 ? turn : diagonals.size() - 1 - turn;
      const auto arriving = [&](IndexId leg) { return sites.is_first_end(site, leg) ? 0 : 1; };
      std::vector<double> belief = diagonals[site];
      std::size_t stride = belief.size();
      for (const IndexId leg : graph.inputs[site])
        scale_axis(belief, stride /= sites.ket_size(leg), messages[arriving(leg)][leg]);
      stride = belief.size();
      for (const IndexId leg : graph.inputs[site]) {
        std::vector<double>& sent = messages[1 - arriving(leg)][leg];
        std::ranges::fill(sent, kFloor);
        stride /= sent.size();
        for (std::size_t i = 0; i < belief.size(); i += stride) {
          const std::size_t x = i / stride % sent.size();
          sent[x] += std::reduce(&belief[i], &belief[i] + stride) / messages[arriving(leg)][leg][x];
        }
        const double largest = std::ranges::max(sent);
        for (double& one : sent) one = std::max(one / largest, kLeastMessage);
      }
    }
  }
  return messages;
}

// Off the diagonal, a merged leg's first end holds twice the real or imaginary part, and its second
// end holds it once (norms/site_entries.h). An orthonormal basis has the root of 2 at both.
std::vector<long double> factors_at_first_end(const std::vector<double>& gauge, Layers layers) {
  std::vector<long double> squares(gauge.begin(), gauge.end());
  if (layers == Layers::kMerged) {
    squares.resize(gauge.size() * gauge.size());
    for (std::size_t value = 0; value < squares.size(); ++value) {
      const auto [x, y] = norms::ends_of_bond(value, gauge.size());
      squares[value] = static_cast<long double>(gauge[x]) * gauge[y] / (x == y ? 1 : 2);
    }
  }
  for (long double& square : squares) square = std::sqrt(square);
  return squares;
}

// Equal sites then round differently, so a check covers this as it covers the merging.
double rounded_at_random(long double value, std::mt19937_64& random) {
  const auto nearest = static_cast<double>(value);
  const double other = std::nextafter(nearest, value > nearest ? INFINITY : -INFINITY);
  const long double odds = (value - nearest) / (static_cast<long double>(other) - nearest);
  return static_cast<double>(random() >> 11) * 0x1p-53 < odds ? other : nearest;
}

}  // namespace

// The gauge makes the two messages of each bond equal. An open leg keeps the user's.
std::optional<Gauge> choose_gauge(const Network& given, LeafReader& leaves,
                                  const norms::RealForm& merged, const TrueNorm& norm,
                                  Bytes memory) {
  Vectors diagonals;
  for (TensorId site = 0; site < norm.sites; ++site) {
    heed_confinement();
    auto diagonal = diagonal_of(given, leaves, merged.recipes[site], memory);
    if (!diagonal) return std::nullopt;
    diagonals.push_back(std::move(*diagonal));
  }
  const auto [backward, forward] = propagate({norm, {}}, diagonals);
  Gauge gauge{.dominance = 0};
  for (IndexId leg = 0; leg < forward.size(); ++leg) {
    std::vector<double>& factors = gauge.factors.emplace_back();
    double likeliest = 0, all = 0;
    for (std::size_t x = 0; x < forward[leg].size(); ++x) {
      const double factor = std::sqrt(backward[leg][x] / forward[leg][x]);
      factors.push_back(factor > 0 ? std::clamp(factor, 1 / kMostGauge, kMostGauge) : 1);
      likeliest = std::max(likeliest, backward[leg][x] * forward[leg][x]);
      all += backward[leg][x] * forward[leg][x];
    }
    gauge.dominance += likeliest / all / static_cast<double>(forward.size());
  }
  for (TensorId cap = norm.sites; cap < norm.graph.inputs.size(); ++cap)
    std::ranges::fill(gauge.factors[norm.graph.inputs[cap][0]], 1.0);
  return gauge;
}

bool write_gauged_leaves(const PositiveSites& sites, const Gauge& gauge, const WriteLeaf& write) {
  const TrueNorm& norm = sites.norm();
  std::mt19937_64 random(1);  // A network always gives the same leaves.
  for (TensorId site = 0; site * norm.leaves_per_site() < norm.network.inputs.size(); ++site) {
    heed_confinement();
    hang_detection::tick();
    const std::vector<double> given = sites.read_leaf(site * norm.leaves_per_site());
    std::vector<long double> exact(given.begin(), given.end());
    std::size_t stride = exact.size();
    for (const IndexId leg : norm.graph.inputs[site]) {
      std::vector<long double> factors = factors_at_first_end(gauge.factors[leg], norm.layers);
      if (!sites.is_first_end(site, leg)) {
        for (long double& factor : factors) factor = 1 / factor;
      }
      scale_axis(exact, stride /= factors.size(), factors);
    }
    std::vector<double> entries(exact.size());
    for (std::size_t i = 0; i < exact.size(); ++i) {
      if (exact[i] == 0) continue;
      entries[i] = rounded_at_random(exact[i], random);
      if (!std::isnormal(entries[i])) return false;
    }
    for (std::size_t layer = 0; layer < norm.leaves_per_site(); ++layer) write(entries);
  }
  return true;
}

}  // namespace harrow::proof
