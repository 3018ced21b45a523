#include "plan/order/spectral.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

using Field = std::vector<double>;  // By place in the order.

double dot(const Field& left, const Field& right) {
  return std::transform_reduce(left.begin(), left.end(), right.begin(), 0.0);
}

// An index on many tensors ties each only to the next, so that it costs a sweep what a bond does.
class Laplacian {
 public:
  Laplacian(const Graph& graph, const Tensors& order) {
    std::unordered_map<IndexId, std::uint32_t> last_place;
    for (std::uint32_t place = 0; place < order.size(); ++place) {
      for (Leg leg : graph.legs(order[place])) {
        const auto [last, is_first] = last_place.try_emplace(leg.index, place);
        if (is_first) continue;
        bonds_.push_back(
            {std::exchange(last->second, place), place, graph.indices().widths[leg.index]});
      }
    }
  }

  std::size_t bonds() const { return bonds_.size(); }

  void apply(const Field& potential, Field& currents) const {
    currents.assign(potential.size(), 0);
    for (const Bond& bond : bonds_) {
      const double current = bond.conductance * (potential[bond.from] - potential[bond.to]);
      currents[bond.from] += current;
      currents[bond.to] -= current;
    }
  }

 private:
  struct Bond {
    std::uint32_t from = 0;
    std::uint32_t to = 0;
    double conductance = 0;
  };

  std::vector<Bond> bonds_;
};

// By conjugate gradients. The sources add up to zero.
Field solve(const Laplacian& laplacian, Field sources, Effort& effort) {
  Field potential(sources.size());
  Field direction = sources;
  Field currents;
  double error = dot(sources, sources);
  const double tolerated = kSpectralTolerance * kSpectralTolerance * error;
  for (std::size_t round = 0; round < kMostSpectralRounds && error > tolerated; ++round) {
    laplacian.apply(direction, currents);
    const double stride = error / dot(direction, currents);
    for (std::size_t place = 0; place < sources.size(); ++place) {
      potential[place] += stride * direction[place];
      sources[place] -= stride * currents[place];
    }
    const double last_error = std::exchange(error, dot(sources, sources));
    for (std::size_t place = 0; place < sources.size(); ++place) {
      direction[place] = sources[place] + error / last_error * direction[place];
    }
    effort.spend(kRotationsPerSpectralBond * laplacian.bonds());
  }
  return potential;
}

}  // namespace

Tensors straighten(const Graph& graph, Tensors order, Effort& effort) {
  Field sources(order.size());
  std::iota(sources.begin(), sources.end(), (1.0 - order.size()) / 2);
  const Field potential = solve(Laplacian(graph, order), std::move(sources), effort);

  std::vector<std::pair<double, TensorId>> ranked;
  for (std::size_t place = 0; place < order.size(); ++place) {
    ranked.emplace_back(potential[place], order[place]);
  }
  std::ranges::sort(ranked);
  std::ranges::transform(ranked, order.begin(), [](const auto& entry) { return entry.second; });
  return order;
}

}  // namespace harrow::order
