// Networks with a known order, for tests of the layout stage.
#pragma once

#include <algorithm>
#include <array>
#include <random>

#include "plan/layout/lay_out.h"
#include "plan/testing/networks.h"

namespace harrow::layout {

struct Example {
  Network network;
  SsaPath path;
  Slicing slicing;

  IndexId add_index(std::uint64_t size) {
    network.sizes.push_back(size);
    return static_cast<IndexId>(network.sizes.size() - 1);
  }

  // The first tensor absorbs the others in turn.
  void sweep() { path = order::testing::path_in_given_order(network); }
};

// A square lattice, row by row.
inline Example strip_example(int width, int rows, std::uint64_t bond) {
  Example example;
  std::vector<Indices>& sites = example.network.inputs;
  sites.resize(width * rows);
  const auto link = [&](int first, int second) {
    sites[first].push_back(example.add_index(bond));
    sites[second].push_back(sites[first].back());
  };
  for (int site = 0; site < width * rows; ++site) {
    if ((site + 1) % width != 0) link(site, site + 1);
    if (site + width < width * rows) link(site, site + width);
  }
  example.sweep();
  return example;
}

// An amplitude of a brick wall of two-qubit gates on a line, layer by layer.
inline Example circuit_example(int qubits, int layers) {
  Example example;
  Indices wires;
  for (int qubit = 0; qubit < qubits; ++qubit) wires.push_back(example.add_index(2));
  for (IndexId wire : wires) example.network.inputs.push_back({wire});
  for (int layer = 0; layer < layers; ++layer) {
    for (int qubit = layer % 2; qubit + 1 < qubits; qubit += 2) {
      const Indices before{wires[qubit], wires[qubit + 1]};
      wires[qubit] = example.add_index(2);
      wires[qubit + 1] = example.add_index(2);
      example.network.inputs.push_back({before[0], before[1], wires[qubit], wires[qubit + 1]});
    }
  }
  for (IndexId wire : wires) example.network.inputs.push_back({wire});
  example.sweep();
  return example;
}

// A product of square matrices, from the left.
inline Example chain_example(int products, std::uint64_t size) {
  Example example;
  IndexId last = example.add_index(size);
  for (int i = 0; i <= products; ++i, ++last) {
    example.network.inputs.push_back({last, example.add_index(size)});
  }
  example.network.output = {0, last};
  example.sweep();
  return example;
}

// Hyper-indices, diagonals, scalars, open and padded indices, in a random order, sliced in part.
inline Example random_example(unsigned seed) {
  std::mt19937 random(seed);
  const auto below = [&](std::size_t count) { return random() % count; };
  Example example;
  std::vector<Indices>& inputs = example.network.inputs;
  inputs.resize(1 + below(12));

  constexpr std::array<std::uint64_t, 12> kSizes{1, 2, 2, 2, 2, 3, 3, 4, 5, 6, 12, 67};
  const double most = 1 << (4 + below(20));
  for (double all = 1; all < most; all *= example.network.sizes.back()) {
    const IndexId index = example.add_index(kSizes[below(kSizes.size())]);
    for (int uses = 1 + below(2) + below(2); uses > 0; --uses) {
      inputs[below(inputs.size())].push_back(index);
    }
    if (below(5) == 0) example.network.output.push_back(index);
    const std::uint64_t size = padded_size(example.network.sizes[index]);
    if (below(12) == 0) example.slicing.push_back({index, size % 2 == 0 ? 2 : size});
  }

  std::vector<std::uint32_t> left;
  for (std::uint32_t leaf = 0; leaf < inputs.size(); ++leaf) left.push_back(leaf);
  const auto take = [&](std::size_t place) {
    const std::uint32_t tensor = left[place];
    left.erase(left.begin() + place);
    return tensor;
  };
  for (std::uint32_t next = inputs.size(); left.size() > 1; left.push_back(next++)) {
    const std::uint32_t first = take(below(2) == 0 ? left.size() - 1 : below(left.size()));
    example.path.emplace_back(first, take(below(left.size())));
  }
  return example;
}

}  // namespace harrow::layout
