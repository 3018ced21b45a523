// Structures for the planner's tests, and a count of a path's cost that shares nothing with it.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "plan/plan.h"

namespace harrow::order::testing {

inline IndexId add_index(Network& network, std::uint64_t size,
                         std::initializer_list<std::size_t> tensors) {
  const IndexId index = network.sizes.size();
  network.sizes.push_back(size);
  network.labels.push_back(std::to_string(index));
  for (std::size_t tensor : tensors) {
    if (network.inputs.size() <= tensor) network.inputs.resize(tensor + 1);
    network.inputs[tensor].push_back(index);
  }
  return index;
}

inline Network shuffled(Network network, unsigned seed = 1) {
  std::mt19937 random(seed);
  std::ranges::shuffle(network.inputs, random);
  for (Indices& input : network.inputs) std::ranges::shuffle(input, random);
  return network;
}

enum class Lattice { kSquare, kCylinder, kTriangular, kHoneycomb };

// The norm of a PEPS, ket and bra apart. Tensors are in the order of a sweep by hand.
inline Network peps_norm(Lattice lattice, std::size_t width, std::size_t length,
                         std::uint64_t bond = 2) {
  Network network;
  const auto ket = [&](std::size_t row, std::size_t column) { return 2 * (row * width + column); };
  const auto bind = [&](std::size_t from, std::size_t to) {
    add_index(network, bond, {from, to});
    add_index(network, bond, {from + 1, to + 1});
  };
  for (std::size_t row = 0; row < length; ++row) {
    for (std::size_t column = 0; column < width; ++column) {
      const std::size_t site = ket(row, column);
      const bool last_column = column + 1 == width;
      add_index(network, 2, {site, site + 1});
      if (!last_column || lattice == Lattice::kCylinder) bind(site, ket(row, (column + 1) % width));
      if (row + 1 == length) continue;
      if (lattice == Lattice::kHoneycomb && (row + column) % 2 != 0) continue;
      bind(site, ket(row + 1, column));
      if (lattice == Lattice::kTriangular && !last_column) bind(site, ket(row + 1, column + 1));
    }
  }
  return network;
}

// One tensor for each site of a square lattice that `exists`, row by row, with bonds of 2.
inline Network patch(int width, int length, const std::function<bool(int, int)>& exists) {
  Network network;
  std::map<std::pair<int, int>, std::size_t> tensors;
  for (int row = 0; row < length; ++row) {
    for (int column = 0; column < width; ++column) {
      if (!exists(row, column)) continue;
      const std::size_t tensor = tensors.size();
      tensors[{row, column}] = tensor;
      for (auto earlier : {std::pair(row - 1, column), std::pair(row, column - 1)}) {
        if (tensors.contains(earlier)) add_index(network, 2, {tensors[earlier], tensor});
      }
    }
  }
  return network;
}

// The norm of a PEPS on a square lattice, with the physical indices of some sites left open.
inline Network density_matrix(std::size_t width, std::size_t length, std::uint64_t bond,
                              const std::vector<std::size_t>& sites) {
  Network network = peps_norm(Lattice::kSquare, width, length, bond);
  for (std::size_t site : sites) {
    Indices& ket = network.inputs[2 * site];
    Indices& bra = network.inputs[2 * site + 1];
    const IndexId physical = *std::ranges::find_first_of(ket, bra);
    std::erase(bra, physical);
    network.output.push_back(physical);
    network.output.push_back(add_index(network, 2, {2 * site + 1}));
  }
  return network;
}

// An amplitude of a circuit on a square grid, with the gates in the order of time.
inline Network circuit(std::size_t side, std::size_t cycles) {
  Network network;
  std::vector<std::size_t> last(side * side);  // By qubit: the latest tensor on it.
  std::iota(last.begin(), last.end(), 0);
  std::size_t tensors = last.size();
  const auto apply = [&](std::initializer_list<std::size_t> qubits) {
    for (std::size_t qubit : qubits) add_index(network, 2, {last[qubit], tensors});
    for (std::size_t qubit : qubits) last[qubit] = tensors;
    ++tensors;
  };
  for (std::size_t cycle = 0; cycle < cycles; ++cycle) {
    for (std::size_t qubit = 0; qubit < last.size(); ++qubit) {
      const std::size_t row = qubit / side;
      const std::size_t column = qubit % side;
      if ((row + column + cycle / 2) % 2 != 0) continue;
      if (cycle % 2 == 0 && column + 1 < side) apply({qubit, qubit + 1});
      if (cycle % 2 == 1 && row + 1 < side) apply({qubit, qubit + side});
    }
  }
  for (std::size_t qubit = 0; qubit < last.size(); ++qubit) apply({qubit});
  return network;
}

// With hyper-indices, traces, open indices, scalars, indices of 1 and disconnected parts.
inline Network perverse_network(unsigned seed) {
  std::mt19937 random(seed);
  Network network;
  network.inputs.resize(1 + random() % 12);
  const auto any_tensor = [&] { return random() % network.inputs.size(); };
  for (std::size_t count = random() % 14; count > 0; --count) {
    const IndexId index = add_index(network, 1 + random() % 5, {any_tensor()});
    for (std::size_t more = random() % 4; more > 0; --more) {
      network.inputs[any_tensor()].push_back(index);
    }
    if (random() % 5 == 0) network.output.push_back(index);
  }
  return network;
}

inline SsaPath path_in_given_order(const Network& network) {
  const std::uint32_t tensors = network.inputs.size();
  SsaPath path;
  for (std::uint32_t next = 1; next < tensors; ++next) {
    path.emplace_back(next == 1 ? 0 : tensors + next - 2, next);
  }
  return path;
}

struct PathCost {
  double multiply_adds = 0;
  double width = 0;
};

inline PathCost cost_of(const Network& network, const SsaPath& path) {
  std::vector<std::set<IndexId>> tensors;
  std::map<IndexId, int> users;
  for (IndexId index : network.output) ++users[index];
  for (const Indices& input : network.inputs) {
    for (IndexId index : tensors.emplace_back(input.begin(), input.end())) ++users[index];
  }
  for (auto& tensor : tensors) std::erase_if(tensor, [&](IndexId id) { return users[id] == 1; });
  const auto elements = [&](const std::set<IndexId>& indices) {
    double product = 1;
    for (IndexId index : indices) product *= network.sizes[index];
    return product;
  };
  PathCost cost;
  for (auto [left, right] : path) {
    std::set<IndexId> joined = std::move(tensors[left]);
    for (IndexId index : tensors[right]) users[index] -= !joined.insert(index).second;
    cost.multiply_adds += elements(joined);
    std::erase_if(joined, [&](IndexId index) { return users[index] == 1; });
    cost.width = std::max(cost.width, std::log2(elements(joined)));
    tensors.push_back(std::move(joined));
  }
  return cost;
}

}  // namespace harrow::order::testing
