#include "execute/checks/symmetry.h"

#include <algorithm>
#include <cmath>

#include "execute/checks/patch.h"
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
  // Each tensor of the graph stands for `sampling` of the job's.
  Search(const BondGraph& graph, const ReadTensor& read, double multiply_adds, double sampling)
      : graph_(graph),
        read_(read),
        sampling_(sampling),
        surroundings_(graph, read, multiply_adds),
        reached_(graph.vertices()) {}

  // The first of these that is not plainly a gate.
  std::optional<Vertex> seed_among(std::span<const Vertex> tensors) {
    for (Vertex tensor : tensors) {
      if (!surroundings_.affordable()) break;
      if (graph_.ports(tensor).size() >= 2 && bias(tensor, {}) > kHarmless) return tensor;
    }
    return std::nullopt;
  }

  // Exact sectors are part of a region, since they amplify what leaks elsewhere in it.
  bool region_is_suspect(Vertex seed) {
    std::vector<Vertex> region;
    reach(seed, region);
    double tensors = 0, total_bias = 0;
    bool leaks = false;
    for (std::size_t next = 0; next < region.size(); ++next) {
      // With no time to see how far it goes, one such tensor is enough.
      if (!surroundings_.affordable()) return leaks && total_bias >= 1;
      const Vertex vertex = region[next];
      int split_bonds = 0;
      for (const Port& port : graph_.ports(vertex)) {
        const Sectors sectors = surroundings_.sectors(port);
        if (sectors == Sectors::kNone) continue;
        ++split_bonds;
        leaks |= sectors == Sectors::kHidden;
        reach(port.far, region);
      }
      if (split_bonds < 2 || !graph_.is_tensor(vertex)) continue;
      total_bias += bias(vertex, graph_.ports(vertex));
      if (std::min(++tensors, total_bias * sampling_) >= kSuspectTensors && leaks) return true;
    }
    return false;
  }

 private:
  // How much the tensor can favour one sector over another, from 0 to 1. Parts that are not in use
  // are looked for on `ports`.
  double bias(Vertex vertex, std::span<const Port> ports) {
    const SmallTensor tensor = read_(vertex);
    std::vector<AxisUse> axes;
    for (IndexId index : tensor.axes) {
      const auto port = std::ranges::find(ports, index, &Port::index);
      const std::uint64_t size = graph_.network().sizes[index];
      axes.push_back({.size = size,
                      .used = port == ports.end() ? size : surroundings_.used(*port),
                      .may_control = graph_.is_shared(index),
                      .capped = tensor.axes.size() > 2 && graph_.is_capped(vertex, index)});
    }
    const double distance = distance_from_unitary(tensor.values, axes);
    const double elements = tensor.values.size();
    surroundings_.charge(elements * (distance < 1 ? std::sqrt(elements) : axes.size()));
    return distance;
  }

  void reach(Vertex vertex, std::vector<Vertex>& region) {
    if (!reached_[vertex]) region.push_back(vertex);
    reached_[vertex] = true;
  }

  const BondGraph& graph_;
  const ReadTensor& read_;
  const double sampling_;
  Surroundings surroundings_;
  std::vector<bool> reached_;
};

// Adds to `seeds` those that it started from, each with its place in `order`.
bool suspect_as_given(Search search, const SweepOrder& order,
                      std::map<std::size_t, Vertex>& seeds) {
  // Each pass goes along the whole network, between the places of those before it.
  for (std::size_t pass : {0, 4, 2, 6, 1, 5, 3, 7}) {
    for (std::size_t at = pass * kSeedSpacing; at < order.size(); at += 8 * kSeedSpacing) {
      const std::size_t count = std::min(kSeedSpacing, order.size() - at);
      const std::optional<Vertex> seed = search.seed_among(std::span(order).subspan(at, count));
      if (seed && search.region_is_suspect(seeds[at] = *seed)) return true;
    }
  }
  return false;
}

bool suspect_once_balanced(const BondGraph& graph, const ReadTensor& read, Vertex centre,
                           double multiply_adds) {
  Patch patch = cut_patch(graph, read, centre);
  if (patch.tensors.size() < kSuspectTensors || !balance(graph, patch, multiply_adds)) return false;
  const BondGraph bonds(patch.network);
  const ReadTensor read_patch = [&](Vertex tensor) { return patch.tensors[tensor]; };
  const double sampling = double(graph.network().inputs.size()) / patch.tensors.size();
  Search search(bonds, read_patch, multiply_adds, sampling);
  for (Vertex tensor = 0; tensor < patch.tensors.size(); ++tensor) {
    if (search.region_is_suspect(tensor)) return true;
  }
  return false;
}

}  // namespace

bool hides_symmetry(const Network& network, LeafReader& leaves, double multiply_adds) {
  const SweepOrder order = sweep_orders(network)[0];
  const BondGraph graph(network);
  const ReadTensor read = [&](Vertex tensor) { return read_small_tensor(network, leaves, tensor); };
  std::map<std::size_t, Vertex> seeds;
  if (suspect_as_given({graph, read, multiply_adds / 2, 1}, order, seeds)) return true;

  for (std::size_t patch = 0; patch < std::min(kPatches, seeds.size()); ++patch) {
    const auto centre = std::next(seeds.begin(), seeds.size() * (patch + 1) / (kPatches + 1));
    if (suspect_once_balanced(graph, read, centre->second, multiply_adds / kPatches)) return true;
  }
  return false;
}

}  // namespace harrow
