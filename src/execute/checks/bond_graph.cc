#include "execute/checks/bond_graph.h"

#include <algorithm>

#include "execute/checks/small_tensor.h"
#include "execute/checks/tunables.h"

namespace harrow {

BondGraph::BondGraph(const Network& network)
    : network_(network),
      ends_(count_ends(network)),
      on_vector_(network.sizes.size()),
      ports_(network.inputs.size()) {
  std::vector<std::vector<Vertex>> joined(network.sizes.size());
  for (Vertex tensor = 0; tensor < network.inputs.size(); ++tensor) {
    double elements = 1;
    for (IndexId index : network.inputs[tensor]) elements *= network.sizes[index];
    if (elements > kLargestSmallTensor) continue;
    const Indices axes = distinct(network.inputs[tensor]);
    for (IndexId index : axes) {
      if (axes.size() == 1 && !is_shared(index)) {
        on_vector_[index] = true;
      } else if (network.sizes[index] > 1 && network.sizes[index] <= kLargestProbedIndex) {
        joined[index].push_back(tensor);
      }
    }
  }

  const auto join = [&](const Port& port) {
    ports_[port.vertex].push_back(port);
    ports_[port.far].push_back(port.reversed());
  };
  for (IndexId index = 0; index < joined.size(); ++index) {
    if (joined[index].size() == 2) join({joined[index][0], index, joined[index][1]});
    if (joined[index].size() <= 2) continue;
    const Vertex shared = ports_.size();
    ports_.emplace_back();
    for (Vertex tensor : joined[index]) join({shared, index, tensor});
  }
}

Port BondGraph::opposite(const Port& port) const {
  const std::span<const Port> both = ports(port.vertex);
  return both[both[0] == port];
}

bool BondGraph::is_capped(Vertex tensor, IndexId index) const {
  for (std::size_t matrices = 0; matrices < kLongestChain && !on_vector_[index]; ++matrices) {
    const auto port = std::ranges::find(ports(tensor), index, &Port::index);
    if (port == ports(tensor).end() || !is_tensor(port->far)) return false;
    tensor = port->far;
    const Indices& axes = network_.inputs[tensor];
    if (axes.size() != 2) return false;
    index = axes[axes[0] == index];
  }
  return on_vector_[index];
}

}  // namespace harrow
