#include "execute/checks/surroundings.h"

#include <algorithm>

#include "execute/checks/axis.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

// What allocating and finding one density matrix comes to, in multiply-adds and in elements.
constexpr double kWorkOfHandling = 500;
constexpr std::uint64_t kRoomOfHandling = 8;

Port reversed(const Port& port) {
  return {port.far, port.index, port.vertex};
}

bool same_bond(const Port& a, const Port& b) {
  return a.index == b.index && a.far == b.far;
}

Axis axis_of(const Network& network, const SmallTensor& tensor, IndexId wanted) {
  Axis axis{.size = network.sizes[wanted]};
  for (IndexId index : tensor.axes) {
    axis.stride = index == wanted ? 1 : axis.stride * network.sizes[index];
  }
  return axis;
}

// By index: the tensors that it joins, if it and they are small enough.
std::vector<std::vector<Vertex>> joined_tensors(const Network& network, const LeafReader& leaves) {
  std::vector<std::vector<Vertex>> joined(network.sizes.size());
  const std::vector<std::uint32_t> ends = count_ends(network);
  for (Vertex tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (leaves.elements(tensor) > kLargestSmallTensor) continue;
    const Indices axes = distinct(network.inputs[tensor]);
    for (IndexId index : axes) {
      const bool boundary_vector = axes.size() == 1 && ends[index] <= 2;
      const std::uint64_t size = network.sizes[index];
      if (!boundary_vector && size > 1 && size <= kLargestProbedIndex) {
        joined[index].push_back(tensor);
      }
    }
  }
  return joined;
}

}  // namespace

Surroundings::Surroundings(const Network& network, LeafReader& leaves)
    : network_(network), leaves_(leaves), ports_(network.inputs.size()) {
  const auto join = [&](const Port& port) {
    ports_[port.vertex].push_back(port);
    ports_[port.far].push_back(reversed(port));
  };
  const std::vector<std::vector<Vertex>> joined = joined_tensors(network, leaves);
  for (IndexId index = 0; index < joined.size(); ++index) {
    if (joined[index].size() == 2) join({joined[index][0], index, joined[index][1]});
    if (joined[index].size() <= 2) continue;
    const Vertex shared = ports_.size();
    ports_.emplace_back();
    for (Vertex tensor : joined[index]) join({shared, index, tensor});
  }
}

Sectors Surroundings::sectors(const Port& port) {
  const double size = network_.sizes[port.index];
  std::vector<Density> operators;
  Sectors found = Sectors::kHidden;
  for (int depth = 1; depth <= kSymmetryDepth && found != Sectors::kNone; ++depth) {
    operators.push_back(side(port, depth));
    operators.push_back(facing(port, depth));
    found = find_sectors(operators);
    multiply_adds_ += 4 * kWorkOfHandling + 10 * operators.size() * size * size * size;
  }
  return found;
}

std::size_t Surroundings::used(const Port& port) {
  const auto white = [&](const Port& other) { return far_side(other, 0); };
  return dimension_in_use(through_tensor(port, white), facing(port, 1));
}

// The far side as this one sees it: a symmetry acts on the bond's other end by its conjugate.
Density Surroundings::facing(const Port& port, int depth) {
  Density density = far_side(port, depth);
  for (Complex& value : density.values) value = conj(value);
  return density;
}

Density Surroundings::far_side(const Port& port, int depth) {
  return depth > 0 ? side(reversed(port), depth) : Density::white(network_.sizes[port.index]);
}

Density Surroundings::side(Port port, int depth) {
  // Matrices on a bond are followed in a loop, since there can be too many to recurse.
  std::vector<Port> chain;
  const auto known = [&] { return known_.find({port.vertex, port.index, port.far, depth}); };
  while (known() == known_.end() && ports(port.vertex).size() == 2 &&
         chain.size() < kLongestChain) {
    chain.push_back(port);
    const std::span<const Port> both = ports(port.vertex);
    port = reversed(both[same_bond(both[0], port)]);
  }

  Density density;
  if (const auto found = known(); found != known_.end()) {
    density = found->second;
  } else {
    const auto beyond = [&](const Port& other) { return far_side(other, depth - 1); };
    density = is_tensor(port.vertex) ? through_tensor(port, beyond) : through_index(port, depth);
    remember(port, depth, density);
  }
  for (; !chain.empty(); chain.pop_back()) {
    density = through_tensor(chain.back(), [&](const Port&) { return density; });
    remember(chain.back(), depth, density);
  }
  return density;
}

Density Surroundings::through_index(const Port& port, int depth) {
  Density product = Density::white(network_.sizes[port.index]);
  for (const Port& other :
       ports(port.vertex).first(std::min<std::size_t>(ports(port.vertex).size(), kMostGateAxes))) {
    if (same_bond(other, port)) continue;
    const Density factor = far_side(other, depth - 1);
    for (std::size_t i = 0; i < product.values.size(); i += product.size + 1) {
      product.values[i] *= factor.values[i].real();
    }
    product.level();
    multiply_adds_ += kWorkOfHandling;
  }
  return product;
}

// `beyond` gives what is at the far end of each other port.
template <typename Beyond>
Density Surroundings::through_tensor(const Port& port, Beyond beyond) {
  // All recursion comes first, so that only one leaf is held at a time.
  std::vector<std::pair<IndexId, Density>> others;
  for (const Port& other : ports(port.vertex)) {
    if (!same_bond(other, port)) others.emplace_back(other.index, beyond(other));
  }
  const SmallTensor leaf = read_small_tensor(network_, leaves_, port.vertex);
  std::vector<Complex> weighted = leaf.values;
  for (const auto& [index, density] : others) {
    apply_matrix(density.values, axis_of(network_, leaf, index), weighted);
    multiply_adds_ += kWorkOfHandling + weighted.size() * density.size;
  }

  const Axis axis = axis_of(network_, leaf, port.index);
  Density result{axis.size, overlap(weighted, leaf.values, axis)};
  for (std::size_t row = 0; row < axis.size; ++row) {
    result.values[row * axis.size + row].imag(0);
    for (std::size_t i = 0; i < row; ++i)
      result.values[row * axis.size + i] = conj(result.at(i, row));
  }
  result.level();
  multiply_adds_ += kWorkOfHandling + weighted.size() * axis.size;
  return result;
}

void Surroundings::remember(const Port& port, int depth, const Density& density) {
  if (known_elements_ > 2 * kHeldElements) {
    known_.clear();
    known_elements_ = 0;
  }
  known_elements_ += density.values.size() + kRoomOfHandling;
  known_.emplace(std::tuple(port.vertex, port.index, port.far, depth), density);
}

}  // namespace harrow
