#include "plan/order/twins.h"

#include <algorithm>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

class Neighbourhoods {
 public:
  explicit Neighbourhoods(const Graph& graph) : neighbours_(graph.size()) {
    for (TensorId tensor = 0; tensor < graph.size(); ++tensor) {
      Tensors& found = neighbours_[tensor];
      for (Leg leg : graph.legs(tensor)) {
        const auto holders = graph.holders(leg.index);
        if (holders.size() != 2) continue;
        const TensorId other = holders[0] == tensor ? holders[1] : holders[0];
        if (!adjacent(tensor, other)) found.push_back(other);
      }
    }
  }

  const Tensors& of(TensorId tensor) const { return neighbours_[tensor]; }

  bool twins(TensorId first, TensorId second) const {
    return mirrored(first, second) && mirrored(second, first);
  }

 private:
  bool adjacent(TensorId first, TensorId second) const {
    return std::ranges::find(of(first), second) != of(first).end();
  }

  bool mirrored(TensorId tensor, TensorId twin) const {
    return std::ranges::all_of(of(tensor), [&](TensorId neighbour) {
      return neighbour == twin || std::ranges::any_of(of(twin), [&](TensorId image) {
               return image != tensor && adjacent(neighbour, image);
             });
    });
  }

  std::vector<Tensors> neighbours_;
};

}  // namespace

Simplified merge_twins(const Graph& graph) {
  const Neighbourhoods around(graph);
  SsaPath pairs;
  std::vector<bool> paired(graph.size());
  for (TensorId tensor = 0; tensor < graph.size(); ++tensor) {
    for (TensorId other : around.of(tensor)) {
      if (paired[tensor] || paired[other] || !around.twins(tensor, other)) continue;
      pairs.emplace_back(tensor, other);
      paired[tensor] = paired[other] = true;
    }
  }
  PathBuilder builder(graph);
  if (2 * pairs.size() >= kTwinShare * graph.size()) {
    for (auto [ket, bra] : pairs) builder.join(ket, bra);
  }
  return Simplified(graph, builder);
}

SsaPath part_twins(SsaPath path, std::size_t pairs) {
  const std::size_t leaves = path.size() + 1;
  const auto is_pair = [&](TensorId tensor) { return tensor >= leaves && tensor < leaves + pairs; };
  for (auto& [running, pair] : std::span(path).subspan(pairs)) {
    if (!is_pair(pair)) std::swap(running, pair);
    if (!is_pair(pair)) continue;
    const auto [ket, bra] = path[pair - leaves];
    path[pair - leaves] = {running, ket};
    running = bra;
  }
  return linearize(path);
}

}  // namespace harrow::order
