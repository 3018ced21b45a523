#include "execute/checks/symmetry.h"

#include <cmath>

#include "execute/checks/surroundings.h"
#include "execute/checks/sweep_orders.h"
#include "execute/checks/tunables.h"
#include "execute/checks/unitarity.h"

namespace harrow {
namespace {

// Nearer to unitary than this, a tensor is no place to start from: thousands would do no harm.
constexpr double kHarmless = 1e-4;

class Search {
 public:
  Search(const Network& network, LeafReader& leaves, Metric metric, double multiply_adds)
      : network_(network),
        leaves_(leaves),
        ends_(count_ends(network)),
        surroundings_(network, leaves, metric, multiply_adds),
        reached_(surroundings_.vertices()) {}

  // Starts from the first of these that is not plainly a gate.
  bool suspects_one_of(std::span<const Vertex> tensors) {
    const auto seed = std::ranges::find_if(tensors, [&](Vertex tensor) {
      return surroundings_.affordable() && surroundings_.ports(tensor).size() >= 2 &&
             bias(tensor, {}) > kHarmless;
    });
    return seed != tensors.end() && region_is_suspect(*seed);
  }

 private:
  // How much the tensor can favour one sector over another, from 0 to 1. Parts that are not in use
  // are looked for on `ports`.
  double bias(Vertex tensor, std::span<const Port> ports) {
    std::vector<AxisUse> axes;
    for (IndexId index : distinct(network_.inputs[tensor])) {
      const auto port = std::ranges::find(ports, index, &Port::index);
      const std::uint64_t size = network_.sizes[index];
      axes.push_back(
          {size, port == ports.end() ? size : surroundings_.used(*port), ends_[index] > 2});
    }
    const std::vector<Complex> values = read_small_tensor(network_, leaves_, tensor).values;
    const double distance = distance_from_unitary(values, axes);
    surroundings_.charge(values.size() * (distance < 1 ? std::sqrt(values.size()) : axes.size()));
    return distance;
  }

  // Exact sectors are part of a region, since they amplify what leaks elsewhere in it.
  bool region_is_suspect(Vertex seed) {
    std::vector<Vertex> region;
    reach(seed, region);
    double total_bias = 0;
    bool leaks = false;
    for (std::size_t next = 0; next < region.size(); ++next) {
      // With no time to see how far it goes, one such tensor is enough.
      if (!surroundings_.affordable()) return leaks && total_bias >= 1;
      const Vertex vertex = region[next];
      int split_bonds = 0;
      for (const Port& port : surroundings_.ports(vertex)) {
        const Sectors sectors = surroundings_.sectors(port);
        if (sectors == Sectors::kNone) continue;
        ++split_bonds;
        leaks |= sectors == Sectors::kHidden;
        reach(port.far, region);
      }
      if (split_bonds >= 2 && surroundings_.is_tensor(vertex)) {
        total_bias += bias(vertex, surroundings_.ports(vertex));
      }
      if (leaks && total_bias >= kSuspectTensors) return true;
    }
    return false;
  }

  void reach(Vertex vertex, std::vector<Vertex>& region) {
    if (!reached_[vertex]) region.push_back(vertex);
    reached_[vertex] = true;
  }

  const Network& network_;
  LeafReader& leaves_;
  const std::vector<std::uint32_t> ends_;
  Surroundings surroundings_;
  std::vector<bool> reached_;
};

// Starts from one place in every `spacing` tensors.
bool finds_region(Search search, const SweepOrder& order, std::size_t spacing) {
  // Each pass goes along the whole network, between the places of those before it.
  for (std::size_t pass : {0, 4, 2, 6, 1, 5, 3, 7}) {
    for (std::size_t at = pass * spacing + spacing / 2; at < order.size(); at += 8 * spacing) {
      const std::size_t count = std::min(spacing, order.size() - at);
      if (search.suspects_one_of(std::span(order).subspan(at, count))) return true;
    }
  }
  return false;
}

}  // namespace

bool hides_symmetry(const Network& network, LeafReader& leaves, double multiply_adds) {
  const SweepOrder order = sweep_orders(network)[0];
  const auto finds = [&](Metric metric, std::size_t spacing) {
    return finds_region({network, leaves, metric, multiply_adds / 2}, order, spacing);
  };
  return finds(Metric::kAsGiven, kSeedSpacing) ||
         finds(Metric::kBalanced, order.size() / kBalancedSeeds + 1);
}

}  // namespace harrow
