#include "proof/gauge.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <random>

#include "base/confinement.h"
#include "base/hang_detection/tick.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

static_assert(std::numeric_limits<long double>::digits >= 64);

// By leg and by the ket's value x: the factor of the entry (x, x) at the leg's first end.
using Gauges = std::vector<std::vector<double>>;

template <class Number>
void scale_axis(std::vector<Number>& entries, std::size_t stride,
                const std::vector<Number>& factors) {
  for (Number* next = entries.data(); next != entries.data() + entries.size();) {
    for (const Number factor : factors) {
      for (std::size_t i = 0; i < stride; ++i) *next++ *= factor;
    }
  }
}

// Belief propagation on the diagonal entries, which are not negative. The gauge makes the two
// messages of each bond equal. An open leg keeps the user's.
Gauges choose_gauges(const PositiveSites& sites) {
  const Network& graph = sites.graph();
  Gauges gauges;
  for (IndexId leg = 0; leg < graph.sizes.size(); ++leg)
    gauges.emplace_back(sites.ket_size(leg), 1.0);
  std::vector<std::vector<double>> diagonals;
  for (TensorId site = 0; site < sites.norm().sites; ++site)
    diagonals.push_back(sites.diagonal_of(site));
  std::array messages{gauges, gauges};  // From the second end, and from the first.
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
  for (IndexId leg = 0; leg < gauges.size(); ++leg) {
    for (std::size_t x = 0; x < sites.ket_size(leg); ++x) {
      const double gauge = std::sqrt(messages[0][leg][x] / messages[1][leg][x]);
      if (gauge > 0) gauges[leg][x] = std::clamp(gauge, 1 / kMostGauge, kMostGauge);
    }
  }
  for (TensorId cap = sites.norm().sites; cap < graph.inputs.size(); ++cap)
    std::ranges::fill(gauges[graph.inputs[cap][0]], 1.0);
  return gauges;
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

bool write_gauged_leaves(const PositiveSites& sites, const WriteLeaf& write) {
  const TrueNorm& norm = sites.norm();
  const Gauges gauges = choose_gauges(sites);
  std::mt19937_64 random(1);  // A network always gives the same leaves.
  for (TensorId site = 0; site * norm.leaves_per_site() < norm.network.inputs.size(); ++site) {
    heed_confinement();
    hang_detection::tick();
    const std::vector<double> given = sites.read_leaf(site * norm.leaves_per_site());
    std::vector<long double> exact(given.begin(), given.end());
    std::size_t stride = exact.size();
    for (const IndexId leg : norm.graph.inputs[site]) {
      std::vector<long double> factors = factors_at_first_end(gauges[leg], norm.layers);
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
